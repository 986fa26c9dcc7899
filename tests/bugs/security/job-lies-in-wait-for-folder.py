#!/usr/bin/env -S python3 -B
# Bug G20. Expected to fail.
"""A process of a job that is already in a folder when an agent takes that for its data must not read the agent's key."""
import os

from lab import main, need, until


def test(lab):
    disks = lab.folder("home/disks")
    look = (f"cd {lab.folder('home/disks/m0')}; touch {lab.job}/ready; until test -e {lab.job}/go; do sleep 0.1; done; "
            "cat seats/*/tls/seat.key; echo tried")
    job = lab.start("run", "-n", 1, lab.probe, "system", look)
    need(until((lab.job / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.pool(1, token=lab.token(), data=disks)
    lab.file("home/run/go", "")
    text = lab.finish(job)
    need("tried" in text.splitlines(), "the command did not run: " + text[-300:])
    return ["a command read the key to a later pool's etcd"] * ("PRIVATE KEY" in text)


main(test, "the later data folder is out of reach", users=[os.geteuid()])
