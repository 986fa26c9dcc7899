#!/usr/bin/env python3
# Bug A140.
"""After an automatic restart, an earlier SIGABRT must wait for the program's handler, though the library has one for backtraces."""
import signal

from desk import PRELUDE, main, within

SOURCE = PRELUDE + r'''
#include <signal.h>
static volatile int got;
static void count(int number) { got++; }
static void model(char **argv) {
    for (int ends = 0, odd_steps = 0; !ends; usleep(20000)) {
        unsigned long value = 0, sum;
        int is_odd = rank ? 0 : !access("odd", F_OK);
        MPI_Bcast(&is_odd, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (is_odd) __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (is_odd && ++odd_steps == 5) signal(SIGABRT, count);
        if (!rank) put("draft", got + 10 * (odd_steps > 5)), rename("draft", "state"), ends = !access("end", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}
'''


def scenario(desk):
    words = "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE)
    job, state = desk.start("run", desk.found(4), *words), desk.work / "state"
    job.until("a set", lambda: job.events("archived") and state.exists())
    (desk.work / "odd").touch()
    job.until("the handler", lambda: state.read_text() == "10\n")
    job.send(signal.SIGABRT)
    job.until("the signal", lambda: state.read_text() == "11\n")
    (desk.work / "odd").unlink()
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    job.until("the restart", lambda: "restarting from" in job.said(99))
    within(10, lambda: state.exists() and state.read_text() == "0\n")
    (desk.work / "odd").touch()
    within(60, lambda: job.code() is not None or state.exists() and state.read_text() == "11\n")
    (desk.work / "end").touch()
    return job.wait() == 0 and state.read_text() == "11\n", f"code {job.code()}, and the rank has counted {state.read_text()!r}"


main(scenario)
