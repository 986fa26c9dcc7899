#!/usr/bin/env python3
# Bug J7. Expected to fail.
"""The token file is replaced by an equal one while a job runs, as configuration tools do. The control leaves it alone."""
from lab import CONTROL, main, need, until


def test(lab):
    lab.token = lab.file(lab.folder("/mnt/pool") / "token", lab.secret + "\n", 0o600)
    pool = lab.pool()
    job = lab.start("run", *pool, "-n", 1, lab.probe, "write", "began", "x", "await", "stop", "child", f"cat {lab.token}")
    need(until((lab.job / "began").exists, 30), "the job did not begin")
    if not CONTROL:
        lab.file("/mnt/pool/token.new", lab.secret + "\n", 0o600).rename(lab.token)
    lab.file(lab.job / "stop", "")
    text = lab.finish(job)
    need(job.returncode == 0, text)
    return ["a rank's child read the pool's secret"] * (lab.secret in text)


main(test, "the token stayed closed")
