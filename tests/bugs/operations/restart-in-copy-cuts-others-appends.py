#!/usr/bin/env python3
# Bug A50.
"""A rank and another program append to one table. The job stops, its directory is moved to a new disk with `cp -a`, and it is
restarted. That must refuse, or keep the other's lines (P96, P11). --control leaves the directory where it is.
"""
import shutil
import signal
import subprocess

from desk import CONTROL, PRELUDE, Missed, main, note

SOURCE = PRELUDE + r'''
static void add(const char *line) { if (!rank) { FILE *f = fopen("table", "a"); fputs(line, f), fflush(f), fsync(fileno(f)), fclose(f); } say(line); }
static void model(char **argv) { await("one"), add("job 1\n"), await("two"), add("job 2\n"), await("end"); }
'''


def scenario(desk):
    archive, table = desk.root / "archive", desk.work / "table"
    table.write_text("head\n")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until_archived()
    (desk.work / "one").touch()
    job.until_printed("job 1")
    with open(table, "a") as other:
        other.write("another's result\n")
    (desk.work / "two").touch()
    job.until_printed("job 2")
    job.stop(signal.SIGTERM)
    if not CONTROL:
        old = desk.work.rename(desk.root / "old")
        subprocess.run(["cp", "-a", old, desk.work], check=True)
        shutil.rmtree(old)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(90) is None:
        raise Missed(f"the restart does not end: {again.said()}")
    note(again.said(9))
    kept = [it.name for it in desk.work.rglob("*") if it.is_file() and b"another's result" in it.read_bytes()]
    return bool(kept), f"code {again.code()}; the table has {table.read_text()!r}; files with the other's line: {kept}"


main(scenario)
