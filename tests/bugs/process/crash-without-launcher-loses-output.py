#!/usr/bin/env python3
# Bug E1.
"""A rank crashes for good while the job has no launcher. The next launcher must get all that the ranks had written."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = r"""
    barrier();
    FILE *series = rank ? NULL : fopen("series", "w");
    if (!rank) fputs("begun\n", series), puts("begun"), fflush(stdout), sleep(6);
    for (int step = 0; !rank && step < 1000; step++) puts("step"), fputs("step\n", series), fputs("step\n", stderr);
    fflush(NULL), barrier();
    if (rank) abort();
    barrier();
"""


def test(folder):
    pool = Pool(folder, 3, 1)
    job = Job(fresh(folder, "run"), "-n", 2, "--checkpoint-every", "600s", model(folder, BODY), pool=pool)
    job.until("it has begun", lambda: job.stdout)
    job.process.terminate()
    wait_for("the crash", lambda: any(word in pool.ask("status").stdout for word in ("waits for it", "failed")), 60)
    job.attach(pool, waits=False)
    code = job.wait()
    counts = [text.splitlines().count("step") for text in (job.stdout, job.stderr, (job.cwd / "series").read_text())]
    return code == 134 and counts == [1000] * 3, f"code {code}; of 1000 lines, stdout, stderr and a file have {counts}"


main(test)
