#!/usr/bin/env -S python3 -B
# Bug L5.
"""A job that has a tmpfile() open can never get another launcher, even after SIGTERM, on one computer and one file system.

CONTROL=1 uses a file that is made and removed at once."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "120", "au" if os.environ.get("CONTROL") else "at"]
    expected, stdout = lab.undisturbed(*job)
    lab.start_pool(3, disks=False)
    with pc.tempfile.TemporaryDirectory(dir="/tmp") as folder:  # where tmpfile() makes its files
        lab.job = pc.Path(folder)
        first = lab.run("--checkpoint-every", "1s", *job)
        lab.wait_event("saved", checkpoint=2)
        first.process.terminate()
        if first.wait(20) != 75:
            raise pc.CannotRun("the launcher did not leave its job in the pool")
        second = lab.launch("attach", "--force")
        code = second.wait(60)
        is_right = code == 0 and not pc.differences(expected, lab.job) and first.stdout() + second.stdout() == stdout
        return is_right, f"attach --force exited with {code}: {second.last_words()}"


pc.main(test)
