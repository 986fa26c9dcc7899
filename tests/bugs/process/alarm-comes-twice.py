#!/usr/bin/env -S python3 -B
# Bug W3.
"""An alarm that falls due amid a snapshot comes once to a rank that is restored from it, and not both as a signal and as a timer."""
from harness import Job, build, fresh, main

SOURCE = r"""#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static volatile sig_atomic_t alarms;
static void on_alarm(int number) { alarms++; }
int main() {
    int doubled = 0;
    MPI_Init(0, 0), signal(SIGALRM, on_alarm);
    while (access("stop", F_OK)) {
        struct itimerval timer = {.it_value.tv_usec = 500000};
        alarms = 0, setitimer(ITIMER_REAL, &timer, NULL);
        MPI_Barrier(MPI_COMM_WORLD);
        while (!alarms || (getitimer(ITIMER_REAL, &timer), timer.it_value.tv_usec)) usleep(1000);
        usleep(1000), doubled += alarms - 1;
    }
    printf("%d\n", doubled);
    return MPI_Finalize();
}
"""
# It holds the snapshot up after each look at a timer, as a busy machine may. A restored rank runs without it.
SLOWLY = "strace", "-o", "/dev/null", "-e", "trace=getitimer", "-e", "inject=getitimer:delay_exit=200000"


def test(folder):
    (source := folder / "alarmed.c").write_text(SOURCE)
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", *SLOWLY, build(folder, source))
    job.until("a checkpoint after that of MPI_Init", lambda: len(job.events("saved")) > 1)
    job.kill_rank(0)
    (job.cwd / "stop").touch()
    found = job.wait(), job.stdout
    return found == (0, "0\n"), f"the code, and the count of doubled alarms: {found}"


main(test)
