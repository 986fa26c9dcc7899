#!/usr/bin/env -S python3 -B
# Bug L8.
"""`restart --sync-files always` tells the ranks that repeated lines are published, and notes that in a file that it does not sync.
After a power cut to the launcher's computer, `attach` ends the job.

CONTROL=1 syncs the disk before that cut."""
import os
import signal
import powercut as pc


def test(lab):
    job, archive = ["-n", "3", lab.compile("scribbler.c"), "300", "-"], lab.folder / "archive"
    disk = lab.job_on(lab.disk("local", owner=lab.desk))
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "5s", "--sync-files", "always", "--archive", archive, *job)
    lab.wait_event("archived")
    pc.time.sleep(1.5)
    lab.ask("cancel", "1"), first.wait(20)
    second = lab.launch("restart", "--sync-files", "always", archive)
    pc.wait_for("new lines", second.stdout)
    pc.time.sleep(0.5)
    if len(lab.events("archived")) > 1:
        raise pc.CannotRun("a new set came first, and synced the disk")
    if os.environ.get("CONTROL"):
        lab.desk.signal(signal.SIGSTOP), disk.sync()
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    attach = lab.launch("attach")
    code = attach.wait(90)
    steps = [line.split()[1] for it in (first, second, attach) for line in it.stdout().splitlines() if line.startswith(b"step")]
    return code == 0 and len(set(steps)) == 300, f"attach exited with {code}: {attach.last_words()}"


pc.main(test)
