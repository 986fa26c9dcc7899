#!/usr/bin/env python3
# Bug A8.
"""A rank opens a file for writing, and its child updates the header through that descriptor. `restart` must undo that, or
ask for --force (P82, P45).

--control has the rank write the header itself.
"""
import signal

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("begin");
    if (!rank) {
        char count[32];
        sprintf(count, "%ld", get("table") + 1);
        int file = open("table", O_WRONLY), child;
        if (!strcmp(argv[1], "rank")) dprintf(file, "%s\n", count);
        else if (child = fork()) waitpid(child, NULL, 0);
        else dup2(file, 1), execl("/bin/echo", "echo", count, NULL);
        close(file);
    }
    say("counted");
    await("end");
}
'''


def scenario(desk):
    archive, table = desk.root / "archive", desk.work / "table"
    table.write_text("100\nrows\n")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE), "rank" if CONTROL else "child")
    job.until_archived()
    (desk.work / "begin").touch()
    job.until_printed("counted")
    job.stop(signal.SIGTERM)
    if table.read_text() != "101\nrows\n":
        raise Missed(f"the first job has left {table.read_text()!r}")
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(90) is None:
        raise Missed(f"the restart does not end: {again.said()}")
    return table.read_text() == "101\nrows\n", f"code {again.code()}, and the count is {table.read_text().split()[0]}, where one run gives 101"


main(scenario)
