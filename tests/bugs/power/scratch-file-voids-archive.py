#!/usr/bin/env -S python3 -B
# Bug L5.
"""A job that writes to an open file that it has removed (Fortran's STATUS='SCRATCH') is told `archived`, and cannot be restarted.

CONTROL=1 lets the scratch file keep its name."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "200", "an" if os.environ.get("CONTROL") else "au"]
    expected, stdout = lab.undisturbed(*job)
    lab.start_pool(3, disks=False)
    archive = lab.folder / "archive"
    lab.run("--checkpoint-every", "1s", "--archive", archive, "--archive-every", "2s", *job)
    lab.wait_event("archived", count=2)
    pc.time.sleep(0.5)
    lab.cut(lab.desk, *lab.machines)  # the job's directory is on no disk of theirs, and loses nothing
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    archived = len(lab.events("archived"))
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False)
    code = restart.wait(60)
    wrong = pc.differences(expected, lab.job)
    is_right = code == 0 and not wrong and restart.stdout().endswith(stdout.splitlines(True)[-1])
    return is_right, f"after {archived} `archived` events, restart exited with {code}: {restart.last_words()}"


pc.main(test)
