#!/usr/bin/env -S python3 -B
# Bug L2.
"""With `--sync-files always --detach`, the job's end swaps its synced stdout for an unsynced copy. A power cut then loses all of it.

CONTROL=1 syncs the home folder's disk before the cut."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "40", "a"]
    _, stdout = lab.undisturbed(*job)
    work, home = lab.job_on(lab.disk("work", owner=lab.desk)), lab.disk("home2", owner=lab.desk)
    lab.env["HOLDFAST_STATE_DIR"] = str(home.path / "state")
    lab.start_pool(3, disks=False)
    lab.run("--detach", "--sync-files", "always", *job)
    lab.wait_event("finished", exit_code=0)
    pc.wait_for("the launcher to end", lambda: len(lab.desk.pids()) == 1)
    if lab.ask("logs", "1").stdout.encode() != stdout:
        raise pc.CannotRun("`logs` was wrong before the cut")
    work.commit_journal(), home.commit_journal()  # as 5 s later; data would wait for 30 s
    if os.environ.get("CONTROL"):
        home.sync()
    lab.cut(lab.desk)
    logs = lab.ask("logs", "1")
    return logs.stdout.encode() == stdout, (f"the job is {lab.status()['jobs'][0]['state']}; after the cut `logs` exits with "
                                            f"{logs.returncode} and prints {len(logs.stdout)} of {len(stdout)} bytes")


pc.main(test)
