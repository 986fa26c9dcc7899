#!/usr/bin/env -S python3 -B
# Bug G3.
"""Under `--tmp rank`, an agent puts nothing in a folder of the job's name that another user has made, or that is open to all."""
import os
import signal
from pathlib import Path

from lab import STRANGER, main, need, until


def test(lab):
    events = lab.home / "events"
    job = lab.start("run", "--events", events, "--tmp", "rank", "-n", 1, lab.probe, "write", f"/tmp/{lab.canary}", "", "write", "ready", "",
                    "await", "go", "child", "echo private > /var/tmp/draft && echo wrote")
    need(until((lab.job / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    name = next(it.name for it in Path("/tmp").glob("holdfast-tmp-*") if os.path.exists(it / "0" / lab.canary))
    lab.extra += [Path(root, name) for root in ("/tmp", "/var/tmp", "/dev/shm")]
    # This is what the rank's next machine may have under that name.
    planted = Path("/var/tmp", name)
    lab.own(planted, STRANGER) if lab.uid == 0 else planted.chmod(0o777)
    os.kill(lab.events(events, "started")[0]["pid"], signal.SIGKILL)
    (lab.job / "go").touch()
    text = lab.finish(job)
    need("wrote" in text.splitlines(), "the child did not run: " + text[-300:])
    return ["a child's temporary file lies in the stranger's folder"] * (planted / "0/draft").exists()


main(test, "the stranger's folder was passed over")
