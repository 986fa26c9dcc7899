#!/usr/bin/env python3
# Bug A108.
"""Rank 0 reads each byte of stdin once (P58). A pipe gives its first byte after the set, and the job restarts by itself."""
import subprocess

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    long total = 0, day;
    await("go");
    if (!rank) scanf("%ld", &total);
    for (int step = 0, ends = 0; !ends; usleep(20000), step++) {
        unsigned long value, sum;
        __asm__ volatile("rdrand %0" : "=r"(value));
        MPI_Allreduce(&value, &sum, 1, MPI_LONG, MPI_BXOR, MPI_COMM_WORLD);
        if (step == 20) say("read");
        ends = !access("end", F_OK), MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    while (!rank && scanf("%ld", &day) == 1) total += day;
    if (!rank) printf("total %ld\n", total);
}
'''


def scenario(desk):
    words = "-n", 6, "--checkpoint-every", "4s", "--archive", desk.root / "archive", "--auto-restart", desk.build("model", SOURCE)
    job = desk.start("run", desk.found(4), *words, stdin=subprocess.PIPE)
    job.until("a set", lambda: job.events("archived"))
    job.process.stdin.write(b"40\n"), job.process.stdin.flush()
    (desk.work / "go").touch()
    job.until_printed("read")
    job.process.stdin.write(b"2\n"), job.process.stdin.close()
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    job.until("the restart", lambda: "restarting from" in job.said(99) or job.code() is not None)
    (desk.work / "end").touch()
    return job.wait() == 0 and "total 42" in job.text(), f"code {job.code()}, {job.text()!r}"


main(scenario)
