#!/usr/bin/env python3
# Bug A142.
"""One rank writes a temporary file, and all refresh its time by `touch -c`. It has one writer, so the job must go on (P72, P7).
--control has no archive."""
from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char name[MPI_MAX_PROCESSOR_NAME];
    int length;
    MPI_Get_processor_name(name, &length);
    if (!rank) system("echo 1 > $TMPDIR/table");
    MPI_Barrier(MPI_COMM_WORLD);
    system("touch -c $TMPDIR/table");
}
'''


def scenario(desk):
    job = desk.start("run", "-n", 2, *(() if CONTROL else ("--archive", desk.root / "archive")), desk.build("model", SOURCE))
    return job.wait() == 0, f"code {job.code()}; {job.said(1)}"


main(scenario)
