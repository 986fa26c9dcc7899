#!/usr/bin/env -S python3 -B
# Bug L1.
"""With default options: SIGTERM to the launcher (a UPS's or a cloud's notice), and then the power goes. The kernel had written
back the launcher's records, which were dirty for longest, and not the job's files. A plain `attach` says nothing and exits with 0.

CONTROL=1 adds `--sync-files always`."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "200", "awr"]
    expected, _ = lab.undisturbed(*job)
    disk = lab.job_on(lab.disk("local", owner=lab.desk))
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "1s", *(["--sync-files", "always"] if os.environ.get("CONTROL") else []), *job)
    lab.wait_event("saved", checkpoint=3)
    first.process.terminate()
    if first.wait(20) != 75:
        raise pc.CannotRun("the launcher did not leave its job in the pool")
    pc.sh("sync", *lab.job.glob(".holdfast-*/*"))
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    attach = lab.launch("attach")
    code, wrong = attach.wait(90), pc.differences(expected, lab.job)
    return code != 0 or not wrong, f"a plain attach exited with {code}, with {len(lab.events('warning'))} warnings; {wrong}"


pc.main(test)
