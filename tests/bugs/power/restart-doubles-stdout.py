#!/usr/bin/env -S python3 -B
# Bug L11.
"""After a power cut, `restart` prints lines again that the old launcher had printed and synced, and does not say so.

WAY=lose: with default options and stdout on another file system, lines from before the set are lost instead.
CONTROL=1 ends the launcher and syncs the disks before the cut."""
import os
import powercut as pc


def test(lab):
    job, archive = ["-n", "3", lab.compile("scribbler.c"), "140", "-"], lab.folder / "archive"
    _, stdout = lab.undisturbed(*job)
    disk, options = lab.job_on(lab.disk("local", owner=lab.desk)), ["--sync-files", "always"]
    if os.environ.get("WAY") == "lose":
        disk, options = lab.disk("other", owner=lab.desk), []
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", *options, "--archive", archive, *job, stdout=disk.path / "stdout")
    lab.wait_event("archived")
    pc.time.sleep(2)
    if os.environ.get("CONTROL"):
        first.process.terminate(), first.wait(20), [it.sync() for it in lab.desk.disks]
    lab.cut(lab.desk, *lab.machines)
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False, stdout=disk.path / "stdout")
    code, lines = restart.wait(60), len(restart.stdout().splitlines())
    return code == 0 and restart.stdout() == stdout, (f"restart exited with {code} and {len(lab.events('warning'))} warnings; "
                                                      f"old and new stdout have {lines} lines for {len(stdout.splitlines())}")


pc.main(test)
