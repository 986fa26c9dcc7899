#!/usr/bin/env -S python3 -B
# Bug R41.
"""A rank keeps a file open without libc across a checkpoint. Its restore must stop the job if, and only if, it has written since."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import Job, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
}
int main(int argc, char **argv) {
    long file = SYS_creat;
    MPI_Init(&argc, &argv);
    __asm__ volatile("syscall" : "+a"(file) : "D"("log"), "S"(0644) : "rcx", "r11", "memory");
    fcntl(file, F_SETFL, O_APPEND), close(creat("opened", 0644)), await("go");
    // The socket bars further checkpoints.
    socket(AF_UNIX, SOCK_STREAM, 0);
    if (*argv[1] == 'e') write(file, "x", 1);
    close(creat("holding", 0644)), await("end");
    if (*argv[1] == 'l') write(file, "x", 1);
    return MPI_Finalize();
}
"""


def run(folder, program, when):
    cwd = fresh(folder, when)
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "200ms", program, when)
    job.until("the file is open", (cwd / "opened").exists)
    saved = len(job.events("saved"))
    job.until("a checkpoint with the file", lambda: len(job.events("saved")) > saved + 1)
    (cwd / "go").touch()
    job.until("it holds", (cwd / "holding").exists)
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    (cwd / "end").touch()
    return job.wait(), (cwd / "log").read_text(), "log by a system call without libc" in job.stderr


def test(folder):
    (source := folder / "kept.c").write_text(SOURCE)
    program = build(folder, source)
    with ThreadPoolExecutor(2) as threads:
        found = list(threads.map(lambda when: run(folder, program, when), ["early", "late"]))
    return found == [(1, "x", True), (0, "x", False)], f"the code, the file and whether that was named were {found}"


main(test)
