#!/usr/bin/env -S python3 -B
# Bug L4.
"""The launcher's disk takes no new blocks, as when a quota is exceeded, and the job pauses. The launcher is replaced. The new one
deletes the only diary because it cannot write a fresh one. If it stops too before there is room, no launcher can ever attach.

CONTROL=1 makes room before the first attach."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "200", "awr"]
    expected, stdout = lab.undisturbed(*job)
    disk = lab.job_on(lab.disk("work", "64M", owner=lab.desk))
    withheld = pc.Path(f"/sys/fs/ext4/{pc.Path(disk.device).name}/reserved_clusters")  # of the test's own file system
    lab.start_pool(3, disks=False)
    launcher = lab.run("--checkpoint-every", "1s", *job)
    lab.wait_event("saved", checkpoint=2)
    withheld.write_text("16000")
    lab.wait_event("paused")
    for turn in range(2):
        launcher.process.terminate()
        if launcher.wait(30) is None:
            raise pc.CannotRun("a launcher did not leave")
        if turn == 1 or os.environ.get("CONTROL"):
            withheld.write_text("0")
        launcher = lab.launch("attach", "--force")
        launcher.wait(3)
    code = launcher.wait(60)
    is_right = code == 0 and not pc.differences(expected, lab.job) and lab.ask("logs", "1").stdout.encode() == stdout
    return is_right, f"with room on the disk again, attach --force exited with {code}: {launcher.last_words()}"


pc.main(test)
