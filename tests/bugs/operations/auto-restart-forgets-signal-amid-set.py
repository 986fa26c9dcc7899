#!/usr/bin/env python3
# Bug A101. Expected to fail.
"""A signal comes after rank 0's snapshot, while a slow rank delays the set. Rank 0 must get it again after an automatic restart."""
import signal
import time

from desk import PRELUDE, main, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got;
static void count(int number) { got++; }
static void model(char **argv) {
    signal(SIGUSR1, count), MPI_Barrier(MPI_COMM_WORLD), say("ready");
    for (int step = 0; rank == 5 && step < 100; step++) usleep(100000);
    for (int ends = 0; !ends; usleep(20000)) {
        unsigned long value = 0, sum;
        int is_odd = !access("odd", F_OK);
        if (is_odd) __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (!rank) put("draft", got + 10 * is_odd), rename("draft", "state"), ends = !access("end", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
'''


def scenario(desk):
    words = "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--archive-every=1s", "--auto-restart", desk.build("model", SOURCE)
    job, state = desk.start("run", desk.found(4), *words), desk.work / "state"
    job.until_printed("ready")
    time.sleep(7)
    sets = len(job.events("archived"))
    job.send(signal.SIGUSR1)
    job.until("the signal", lambda: state.exists() and state.read_text() == "1\n")
    job.until("a set", lambda: len(job.events("archived")) > sets)
    (desk.work / "odd").touch()
    job.until("a step that cannot be repeated", lambda: state.read_text() == "11\n")
    (desk.work / "odd").unlink()
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    job.until("the restart", lambda: "restarting from" in job.said(99))
    within(10, lambda: state.exists() and state.read_text() == "1\n")
    (desk.work / "end").touch()
    return job.wait() == 0 and state.read_text() == "1\n", f"code {job.code()}, and the rank has counted {state.read_text()!r}"


main(scenario)
