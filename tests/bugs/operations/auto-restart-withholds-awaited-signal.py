#!/usr/bin/env python3
# Bug A140.
"""A rank that takes SIGUSR1 without a handler must get it again after an automatic restart."""
import signal

from desk import PRELUDE, main, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static void model(char **argv) {
    sigset_t set;
    int got = 0;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    for (int ends = 0; !ends; usleep(20000)) {
        unsigned long value = 0, sum;
        int is_odd = !access("odd", F_OK);
        if (is_odd) __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        got += sigtimedwait(&set, NULL, &(struct timespec){0}) > 0;
        if (!rank) put("draft", got + 10 * is_odd), rename("draft", "state"), ends = !access("end", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
'''


def scenario(desk):
    words = "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE)
    job, state = desk.start("run", desk.found(4), *words), desk.work / "state"
    job.until("a set", lambda: job.events("archived") and state.exists())
    job.send(signal.SIGUSR1)
    job.until("the signal", lambda: state.exists() and state.read_text() == "1\n")
    (desk.work / "odd").touch()
    job.until("a step that cannot be repeated", lambda: state.read_text() == "11\n")
    (desk.work / "odd").unlink()
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    job.until("the restart", lambda: "restarting from" in job.said(99))
    within(10, lambda: state.exists() and state.read_text() == "1\n")
    (desk.work / "end").touch()
    return job.wait() == 0 and state.read_text() == "1\n", f"code {job.code()}, and the rank has counted {state.read_text()!r}"


main(scenario)
