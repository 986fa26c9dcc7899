#!/usr/bin/env python3
# Bug A42.
"""The bug: a rank has a file open. Another's child opens it by name, removes the name, and writes a second later. The rank reads nothing."""
from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char answer[9] = "";
    int file = rank ? -1 : open("answer", O_RDONLY | O_CREAT, 0644);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pclose(popen(argv[1], "r"));
    MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) read(file, answer, 8), printf("%d\n", atoi(answer));
}
'''


def scenario(desk):
    tool = "exec >answer; " + ("" if CONTROL else "rm answer; ") + "sleep 2; echo 42"
    job = desk.start("run", desk.found(), "-n", 2, desk.build("model", SOURCE), tool)
    if job.wait() != 0:
        raise Missed(f"code {job.code()}: {job.said()}")
    return job.text() == "42\n", f"code 0; the rank has read {job.text().strip()} for 42"


main(scenario)
