#!/usr/bin/env -S python3 -B
# Bug I70.
"""A try at a checkpoint must not end a send after a part, although the program makes it by its own instruction."""
from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include "steps.h"
static char much[8 << 20];
static _Atomic int has_returned;
static void *send_much(void *unused) {
    int ends[2];
    long number = SYS_write;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    __asm__ volatile("syscall" : "+a"(number) : "D"(ends[0]), "S"(much), "d"(sizeof much) : "rcx", "r11", "memory");
    return has_returned = 1, NULL;
}
int main(void) {
    MPI_Init(0, 0);
    pthread_create(&(pthread_t){0}, NULL, send_much, NULL);
    hold();
    return MPI_Finalize(), has_returned;
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program = build(folder, folder / "model.c", f"-I{HERE}", "-pthread")
    (hold := fresh(folder, "job") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "500ms", program)
    job.until("a try", lambda: "a socket" in job.stderr)
    hold.unlink()
    return job.wait() == 0, f"code {job.wait(0)}"


main(test)
