#!/usr/bin/env python3
# Bug E1.
# Needs idle cores, since a rank must print a million lines in time.
"""A loss ends a job under `--protect none` while nobody reads its stdout. All that the survivors have printed must still come."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = r"""
    for (int line = 0; !rank && line < 1000000; line++) printf("%d\n", line);
    if (!rank) fflush(stdout), put("printed", "");
    pause();
"""


def test(folder):
    pool, cwd = Pool(folder, 3, 1), fresh(folder, "run")
    os.mkfifo(pipe := f"{cwd}.stdout")
    reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    job = Job(cwd, "-n", 2, "--protect", "none", model(folder, BODY), pool=pool)
    job.until("it has printed", (cwd / "printed").exists)
    pool.crash(job.where(1)["machine"])
    wait_for("the job's end", lambda: "was lost" in pool.ask("status", "--json").stdout)
    os.set_blocking(reader, True)
    lines = list(map(int, os.fdopen(reader)))
    return job.wait() == 1 and lines == list(range(1000000)), f"code {job.process.poll()}, and {len(lines)} of a million lines"


main(test)
