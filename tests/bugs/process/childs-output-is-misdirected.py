#!/usr/bin/env python3
# Bug M334.
"""A child's output must reach the stream or file that it has inherited, once, or else the job must fail."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *

# The exit code, stdout, and the files `ran` and `log`.
REPLAYED = {"collected_tee": (0, "line", None, "line"), "redirected": (0, "child", None, "own"), "replaced": (0, "", "late", "")}
CALM = {"on_thread": (0, "", "late", ""), "many_left": (0, "", "late", None)}


def test(folder):
    jobs = {}
    for case in [*REPLAYED, *CALM, "other_closer"]:
        cwd = fresh(folder, case)
        if case in REPLAYED:
            (cwd / "hold").touch()
        jobs[case] = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-B", HERE / "moves_childs_output.py", case)
    for job in map(jobs.get, REPLAYED):
        job.until("it holds", (job.cwd / "holding").exists)
        job.kill_rank(0)
        (job.cwd / "hold").unlink()
    found = {case: outcome(job) for case, job in jobs.items()}
    wrong = {case: found[case] for case, expected in (REPLAYED | CALM).items() if found[case] != expected}
    if found["other_closer"] not in ((0, "", "late", ""), (1, "", "", "")):
        wrong["other_closer"] = found["other_closer"]
    return not wrong, f"wrong: {wrong}"


main(test)
