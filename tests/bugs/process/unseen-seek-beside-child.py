#!/usr/bin/env -S python3 -B
# Bug E201.
"""Beside a child, a command's seek in its rank's log is no append in a 32-bit program, or where it has no supervisor."""
import platform
import subprocess

from harness import Job, build, fresh, main
from listeners import take_listener
from short_models import model, script

BODY = r"""write(1, "aaaa", 4);
    if (!fork()) execl("/bin/sh", "sh", "-c", "until [ -e go ]; do sleep .02; done; printf c", NULL);
    system(argv[1]), put("go", ""), wait(NULL);
"""
OLD = r"""#include <unistd.h>
int main(void) {
    long result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(19), "b"(1), "c"(1), "d"(0) : "r8", "r9", "r10", "r11", "memory");
    return write(1, "b", 1) != 1;
}
"""


def run(cwd, program, command, *options):
    job = Job(cwd, "-n", 1, *options, script(cwd, f'{program} "{command}" > log'))
    return job.wait(), (cwd / "log").read_text(), job.stderr


def test(folder):
    program, wrong = model(folder, BODY), []
    (source := folder / "old.c").write_text(OLD)
    if platform.machine() == "x86_64" and not subprocess.run([old := build(folder, source)], capture_output=True, check=False).returncode:
        code, log, stderr = run(fresh(folder, "32-bit"), program, old)
        if code != 1 or "has sought in a log" not in stderr:
            wrong.append(f"32-bit: code {code}, {log!r}, {stderr[-300:]!r}")
    # That is `io_setup`, after which nothing shows where it writes.
    if platform.machine() == "x86_64":
        code, log, stderr = run(fresh(folder, "asynchronous"), program, "perl -e 'syscall 206, 1, 0'")
        if code != 1 or "has sought in a log" not in stderr:
            wrong.append(f"asynchronous: code {code}, {log!r}, {stderr[-300:]!r}")
    take_listener()
    found = run(fresh(folder, "alone"), program, "perl -e 'sysseek STDOUT, 1, 0; syswrite STDOUT, q(b)'", "--allow-unsupervised")
    if found[:2] != (0, "abca"):
        wrong.append(f"without a supervisor: {found}")
    return not wrong, "; ".join(wrong) or "each was right, or has stopped"


main(test)
