#!/usr/bin/env -S python3 -B
# Bug C5.
"""A rank is saved amid a receive, and an alarm comes later in that same wait. Its replay must get the alarm before the receive returns."""
from harness import Job, build, fresh, main

SOURCE = r"""#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static volatile int alarms;
static void count(int number) { alarms++; }
int main(int argc, char **argv) {
    int rank, seen = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        signal(SIGALRM, count);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 5000}, {0, 5000}}, NULL);
        MPI_Recv(&seen, 1, MPI_INT, argc > 1 ? MPI_ANY_SOURCE : 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        printf("%d\n", alarms), fflush(stdout);
    } else {
        while (access("../send", F_OK)) usleep(10000);
        usleep(50000);
        MPI_Send(&seen, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        while (access("../end", F_OK)) usleep(10000);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
"""


def fault(top, program, *words):
    job = Job(fresh(top, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "2s", program, *words)
    job.until("it is saved amid the receive", lambda: job.events("saved", rank=0))
    (top / "send").touch()
    job.until("it has printed", lambda: job.stdout)
    job.kill_rank(0)
    job.until_event("restored")
    (top / "end").touch()
    return job.wait() != 0 and f"{top.name}: {job.last_words()}"


def test(folder):
    (folder / "alarms.c").write_text(SOURCE)
    program = build(folder, folder / "alarms.c")
    faults = list(filter(None, [fault(fresh(folder, "named"), program), fault(fresh(folder, "wildcard"), program, "any")]))
    return not faults, "; ".join(faults) or "each replay had the same count"


main(test)
