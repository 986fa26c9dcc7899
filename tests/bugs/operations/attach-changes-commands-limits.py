#!/usr/bin/env python3
# Bug E179.
"""A job that was launched under `ulimit -s 131072` gives the same output after an `attach` from a shell with the usual limit (P1, P40)."""
import resource
import signal

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + 'static void model(char **argv) { say("ready"), await("go"); if (!rank) system(argv[1]); }'
TOOL = '#include <stdio.h>\nint main() { volatile char grid[32 << 20]; for (int i = sizeof grid; i--;) grid[i] = 42; printf("mean %d\\n", grid[0]); }'


def limit_stack(size):
    resource.setrlimit(resource.RLIMIT_STACK, (size, resource.getrlimit(resource.RLIMIT_STACK)[1]))


def scenario(desk):
    pool = desk.found()
    limit_stack(128 << 20)
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE), desk.build("tool", TOOL))
    job.until_printed("ready")
    job.stop(signal.SIGTERM)
    if not CONTROL:
        limit_stack(8 << 20)
    job = desk.start("attach", pool)
    (desk.work / "go").touch()
    if job.wait(30) != 0:
        raise Missed(job.said())
    return job.text() == "mean 42\n", f"code 0, {job.text()!r}"


main(scenario)
