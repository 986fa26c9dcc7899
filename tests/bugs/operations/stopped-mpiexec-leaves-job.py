#!/usr/bin/env python3
# Bug O150.
"""SIGTERM to `mpiexec` ends its job, also if it comes twice. A job that has an archive goes on from there."""
import time

from lab import check, main, until
from rig import HOLDFAST, expected


def scenario(lab):
    lab.found()
    ticker = lab.build("ticker")

    def terminate(options=""):
        lab.holdfast = HOLDFAST.parent / "mpiexec"
        job = lab.start("-n", 2, ticker, 10, 0, "gate", env={**lab.env, "HOLDFAST_RUN_OPTIONS": options})
        lab.holdfast = HOLDFAST
        until("output", job.printed)
        job.process.terminate()
        return job

    terminate().ends(143, "cancelled by SIGTERM")
    archived = terminate(f"--archive {lab.folder}/archive")
    time.sleep(0.02)
    archived.process.terminate()
    archived.ends(85, "is in its archive")
    terminate("--on-sigterm leave").ends(75)
    check(lab.states()[:2] == ["cancelled", "stopped"], lab.states())
    lab.start("cancel", 3).process.wait()
    (lab.work / "gate").touch()
    printed = archived.printed() + lab.start("restart", lab.folder / "archive").ends().printed()
    check(printed == expected(2, 10), "stdout is wrong:", printed)


main(scenario)
