#!/usr/bin/env -S python3 -B
# Bug L4.
"""One I/O error of the launcher's storage ends the job and deletes its checkpoints, although that storage comes back with all
that was synced and the job could go on.

CONTROL=1 kills the launcher at the same moment, so that it never sees the error."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "120", os.environ.get("MODE", "-")]  # it only prints
    expected, stdout = lab.undisturbed(*job)
    disk = lab.job_on(lab.disk("work", owner=lab.desk))
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", "--sync-files", "always", *job)
    lab.wait_event("saved", checkpoint=2)
    if not os.environ.get("CONTROL"):
        disk.shut_down()
        first.wait(5)
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    attach = lab.launch("attach")
    code = attach.wait(90)
    is_right = code == 0 and not pc.differences(expected, lab.job) and lab.ask("logs", "1").stdout.encode() == stdout
    return is_right, f"with the storage back, attach exited with {code}: {attach.last_words()}"


pc.main(test)
