#!/usr/bin/env python3
# Bug L40.
"""A command changes a file by the calls of a 32-bit program. `restart` must not go on as if it had undone that.
Nor may a command get an `io_uring`, whose changes nobody sees."""
import platform
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

SOURCE = r"""#include <stdio.h>
#include <unistd.h>
int main(void) {
    long result, terms[15] = {0};
    printf("ring: %s\n", syscall(425, 1, terms) < 0 ? "no" : "yes");
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(39), "b"("made"), "c"(0700) : "r8", "r9", "r10", "r11", "memory");
    return result != 0;
}
"""


def test(folder):
    cwd, archive, source = fresh(folder, "run"), folder / "archive", folder / "old.c"
    (cwd / "hold").touch(), (cwd / "wait").touch(), source.write_text(SOURCE)
    if platform.machine() != "x86_64" or subprocess.run([old := build(folder, source, "-no-pie", "-fno-pie")], cwd=folder).returncode:
        print("skipped: this kernel takes no such calls")
        sys.exit(77)
    shutil.copy(old, cwd)
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, '-DAPPENDS="./old"'), "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    found = (cwd / "made").is_dir(), "ring: no" in job.stdout, again.returncode, "--force" in again.stderr
    return found == (True, True, 1, True), f"the change, the want of a ring, the code and the refusal: {found}"


main(test)
