#!/usr/bin/env -S python3 -B
# Bug I127.
"""A replay must handle a child's signal once, also if the rank had collected that child before the handler ran."""
from harness import HERE, build, main
from unrecorded import replays

# On one core, a woken process of `SCHED_BATCH` lets the child run on to its end.
SOURCE = r"""#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include "steps.h"
static volatile sig_atomic_t handled;
static void note(int number) { handled++; }
int main(void) {
    cpu_set_t one = {0};
    MPI_Init(0, 0), signal(SIGUSR1, note);
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one), sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0});
    for (int child = 0; child < 30; child++, wait(NULL), MPI_Barrier(MPI_COMM_WORLD))
        if (!fork()) usleep(20000), kill(getppid(), SIGUSR1), syscall(SYS_exit, 0);
    hold();
    return MPI_Finalize(), handled != 30;
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    return replays(folder, build(folder, folder / "model.c", f"-I{HERE}"))


main(test)
