#!/usr/bin/env python3
# Bug A176.
"""Rank 0 reads each byte of stdin once, also after `restart` (P58). If the pipe had given nothing at the set, an empty input takes --force."""
import subprocess

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    long total = 0, day;
    say("ready"), await("go");
    while (!rank && scanf("%ld", &day) == 1) total += day;
    say("read"), await("end");
    if (!rank) printf("total %ld\n", total);
}
'''


def scenario(desk):
    archive = desk.root / "archive"
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE), stdin=subprocess.PIPE)
    if not CONTROL:
        job.until("a set", lambda: job.events("archived"))
    job.process.stdin.write(b"40\n2\n"), job.process.stdin.close()
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "go").touch()
    job.until_printed("read\n")
    job.stop()
    (desk.work / "end").touch()
    job = desk.start("restart", archive, stdin=subprocess.PIPE)
    job.process.stdin.close()
    if job.wait() == 0 or "the same input" not in job.said(9):
        return False, f"code {job.code()}, {job.text()!r}; {job.said(1)}"
    job = desk.start("restart", archive, stdin=subprocess.PIPE)
    job.process.stdin.write(b"40\n2\n"), job.process.stdin.close()
    return job.wait() == 0 and "total 42" in job.text(), f"refused, and with the input: code {job.code()}, {job.text()!r}"


main(scenario)
