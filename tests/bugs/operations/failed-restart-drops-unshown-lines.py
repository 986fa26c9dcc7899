#!/usr/bin/env python3
# Bug A100.
"""A restart cannot print the old job's unshown lines, and then fails. The next must print them (P45)."""
import os
import subprocess

from desk import HOLDFAST, PRELUDE, Missed, heed_modes, main, need

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    say("unshown"), put("printed", 1), await("end");
}
'''


def scenario(desk):
    pool, archive, events, (reader, writer) = desk.found(), desk.root / "archive", desk.root / "events", os.openpty()
    os.close(reader)
    how = {"env": desk.env, "cwd": desk.work, "stdin": subprocess.DEVNULL, "stdout": writer}
    words = "--checkpoint-every=1s", "--archive-every=1s", "--archive", archive, "--events", events, desk.build("model", SOURCE)
    job = subprocess.Popen([HOLDFAST, "run", pool, "-n", "2", *words], **how)
    need("sets", lambda: (desk.work / "printed").exists() and events.read_text().count('"archived"') > 2)
    desk.ask("cancel", pool, 1), job.wait(60)
    # It fails as it makes the new job's records.
    folders = [desk.work, *(it.parent for it in (desk.root / "home").rglob("?" * 16))]
    for folder in folders:
        folder.chmod(0o500)
    code = subprocess.run([HOLDFAST, "restart", pool, archive], timeout=60, check=False, **how).returncode
    for folder in folders:
        folder.chmod(0o700)
    (desk.work / "end").touch()
    job = desk.start("restart", pool, archive)
    if code == 0 or job.wait() != 0:
        raise Missed(f"codes {code} and {job.code()}: {job.said()}")
    return job.text() == "unshown\n", f"the second restart prints {job.text()!r}"


heed_modes()
main(scenario)
