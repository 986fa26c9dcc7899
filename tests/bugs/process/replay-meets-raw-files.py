#!/usr/bin/env -S python3 -B
# Bug R41.
"""Without libc, a replay must neither read newer bytes through a descriptor of its checkpoint, nor append to a temporary file again."""
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#include "unrecorded.h"
static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
}
int main(int argc, char **argv) {
    char text[4] = "";
    MPI_Init(&argc, &argv);
    long input = *argv[2] == 'l' ? -1 : raw(SYS_open, (long)"input", O_RDONLY, 0);
    close(creat("opened", 0644)), await("go");
    // The socket bars further checkpoints.
    socket(AF_UNIX, SOCK_STREAM, 0);
    if (input < 0) input = raw(SYS_open, (long)"input", O_RDONLY, 0);
    while (exists("stall")) raw(SYS_prctl, 15, (long)"stalled", 0), raw(SYS_poll, 0, 0, 2);
    raw(SYS_lseek, input, -3, SEEK_END), raw(SYS_read, input, (long)text, 3);
    raw(SYS_write, input = raw(SYS_open, (long)argv[1], O_WRONLY | O_APPEND | (strstr(argv[2], "tracer") ? 0 : O_CREAT), 0644),
        (long)"x", 1), raw(SYS_close, input, 0, 0);
    close(creat("holding", 0644)), await("end");
    puts(text);
    return MPI_Finalize();
}
"""
# The code, stdout, the log, and the file that is named.
CASES = {"unchanged": (0, "old\n", "", None), "before": (1, "", "", "input"), "amid": (1, "", "", "input"),
         "late-amid": (1, "", "", "input"), "appends": (1, "", "x", "log"), "appends-declared": (0, "old\n", "xx", None),
         "appends-for-tracer": (1, "", "x", "log")}
if sys.argv[1:] == ["goes-on"]:
    CASES = {"before": (0, "old\n", "", None), "appends": (0, "old\n", "x", None)}
# The restorer compares only a file's size and its start.
OFFSET = 1 << 17


def write(path, text):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), text, OFFSET)


def is_stalled(job):
    with open(f"/proc/{job.until_event('restored')['pid']}/comm") as name:
        return name.read() == "stalled\n"


def run(folder, program, case):
    cwd, log = fresh(folder, case), folder / f"{case}.log"
    log.touch(), (cwd / "input").touch(), write(cwd / "input", b"old")
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", program, log if "appends" in case else "/dev/null", case,
              env={"HOLDFAST_LOCAL_PATHS": str(log)} if "declared" in case else {})
    job.until("the file is open", (cwd / "opened").exists)
    saved = len(job.events("saved"))
    job.until("a checkpoint with the file", lambda: len(job.events("saved")) > saved + 1)
    (cwd / "go").touch()
    job.until("it holds", (cwd / "holding").exists)
    if case == "before":
        write(cwd / "input", b"new")
    if "amid" in case:
        (cwd / "stall").touch()
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    (cwd / "end").touch()
    if "amid" in case:
        job.until("the replay is about to read", lambda: is_stalled(job))
        write(cwd / "input", b"new"), (cwd / "stall").unlink()
    code = job.wait()
    named = next((name for name in ("input", "log") if f"{name} by a system call without libc" in job.stderr), None)
    found = code, job.stdout, log.read_text(), named
    return found != CASES[case] and f"{case} gave {found}: {job.last_words()}"


def test(folder):
    (source := folder / "raw.c").write_text(SOURCE)
    program = build(folder, source, f"-I{HERE}/../../programs")
    with ThreadPoolExecutor(5) as threads:
        faults = list(filter(None, threads.map(lambda case: run(folder, program, case), CASES)))
    return not faults, "; ".join(faults) or "each replay was right, or stopped"


main(test)
