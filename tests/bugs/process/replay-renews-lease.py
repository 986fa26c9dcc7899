#!/usr/bin/env -S python3 -B
# Bug L24.
"""A lease on a log has run out, and its rank replays the grant. Another rank then empties the log, which the first must notice."""
import time

from harness import Job, build, fresh, main

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static long append(void) {
    FILE *log = fopen("log", "a");
    long size = ftell(log);
    return fputs("a line\n", log), fclose(log), size;
}
int main(void) {
    int rank;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 50; step++) {
        if (rank) append(); else usleep(50000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (!rank) {
        puts("waiting"), fflush(stdout);
        while (access("../go", F_OK)) usleep(10000);
        if (truncate("log", 0)) return 3;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) printf("%ld\n", append());
    return MPI_Finalize();
}
"""
LONGEST_TERM = 2


def test(folder):
    (folder / "log.c").write_text(SOURCE)
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, folder / "log.c"))
    job.until("the appends have ended", lambda: job.stdout)
    time.sleep(LONGEST_TERM)
    job.kill_rank(1)
    (folder / "go").touch()
    code = job.wait()
    return code == 0 and job.stdout == "waiting\n0\n", f"code {code}; the size of the emptied log was {job.stdout.split()[1:]}"


main(test)
