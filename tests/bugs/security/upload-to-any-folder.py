#!/usr/bin/env python3
# Bug X10.
"""Any machine can order an upload. An agent must not write one in a folder that is no archive."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    # To the agents the archive's path leads to another folder, so the launcher's orders stand in for a hostile machine's.
    archive, other = lab.folder("archive"), lab.folder("home/other")
    apart = ["unshare", "--mount", "sh", "-c", f'mount --bind {other} {archive} && exec "$@"', "sh"]
    pool = lab.pool(token=lab.token(), before=apart)
    job = lab.start("run", *pool, "-n", 2, "--archive", archive, "--checkpoint-every", "500ms", lab.probe, "await", "stop")
    has_refused, is_written = lambda: any("cannot archive rank" in it.text() for it in lab.agents), lambda: any(other.iterdir())
    need(until(lambda: has_refused() or is_written(), 60), "no upload was ordered: " + job.text()[-300:])
    return ["an agent uploaded to a folder without an archive's mark"] * is_written()


skip_unless(subprocess.run(["unshare", "--mount", "true"]).returncode == 0, "it needs a mount namespace")
main(test, "agents upload only to an archive", users=[os.geteuid()])
