#!/usr/bin/env -S python3 -B
# Bug L6.
"""The first set is called `archived` with files under `--allow-write` on another file system unsynced. After a power cut,
`restart` exits with 0 and wrong files.

CONTROL=1 puts that folder on the job's file system."""
import os
import powercut as pc


def test(lab):
    program = lab.compile("scribbler.c")
    expected, _ = lab.undisturbed("-n", "3", program, "120", "aw")
    work, other = lab.job_on(lab.disk("work", owner=lab.desk)), lab.disk("other", owner=lab.desk)
    results = (work if os.environ.get("CONTROL") else other).path / "results"
    results.mkdir()
    other.sync()
    archive = lab.disk("shared", owner=lab.desk).path / "archive"
    lab.start_pool(3, disks=False)
    lab.run("--checkpoint-every", "2s", "--archive", archive, "--allow-write", results, "-n", "3", program, "120", "aw", results)
    lab.wait_event("archived")
    other.commit_journal()
    lab.cut(lab.desk, *lab.machines)
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False)
    code, wrong = restart.wait(60), pc.differences(expected, results)
    return code == 0 and not wrong, f"restart exited with {code}; {wrong or restart.last_words()}"


pc.main(test)
