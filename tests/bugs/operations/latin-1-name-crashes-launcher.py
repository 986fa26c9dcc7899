#!/usr/bin/env python3
# Bug O21.
"""A job is launched in a folder whose name is not UTF-8, and another on a named pool has its stdout in such a file. Each must run
(P39, P7). --control has both names in UTF-8.
"""
import shutil

from desk import CONTROL, PRELUDE, main


def scenario(desk):
    name = "r\u00e9sultat" if CONTROL else "r\udce9sultat"
    pool, model = desk.found(), desk.build("model", PRELUDE + 'static void model(char **argv) { say("done"); }')
    (desk.root / name).mkdir()
    jobs = [desk.start("run", "-n", 2, model, cwd=desk.root / name), desk.start("run", pool, "-n", 2, model, log=desk.work / name)]
    jobs.append(desk.start("run", pool, "-n", 2, "--archive", "archive", shutil.copy(model, desk.root / name), cwd=desk.root / name))
    codes = [job.wait() for job in jobs]
    return codes == [0] * 3 and all("done" in job.text() for job in jobs), f"codes {codes}: {[job.said()[:90] for job in jobs]}"


main(scenario)
