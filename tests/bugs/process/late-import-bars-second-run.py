#!/usr/bin/env -S python3 -B
# Bug V201.
"""A Python child that only imports and prints must run again, although another rank keeps adding files to the job's directory.

With --control the other rank writes into a folder below it."""
import sys
import time

from harness import Job, fresh, main
from short_models import model

CHILD = "import json, time\ntime.sleep(1.5)\nimport colorsys\nprint(42, flush=True)\ntime.sleep(3)\n"
BODY = r"""char text[99] = "";
    if (rank == 0) {
        FILE *child = popen("/usr/bin/python3 helper.py", "r");
        fgets(text, 99, child), fputs(text, stdout), fflush(stdout), pclose(child), put("done", "");
    }
    for (int step = 0; rank == 1 && access("done", F_OK); step++) usleep(1100000), sprintf(text, "%s/step%d", argv[1], step), put(text, "x");"""


def test(folder):
    cwd = fresh(folder, "job")
    (cwd / "helper.py").write_text(CHILD), fresh(cwd, "out"), time.sleep(1.1)
    job = Job(cwd, "-n", 2, "--checkpoint-every", "1h", model(folder, BODY), "out" if "--control" in sys.argv else ".")
    job.until("the child's line", lambda: "42" in job.stdout)
    job.kill_rank(0)
    return (job.wait(), job.stdout) == (0, "42\n"), f"code {job.wait(0)}, {job.stdout!r}: {job.last_words()}"


main(test)
