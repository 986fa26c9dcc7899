#!/usr/bin/env -S python3 -B
# Bug L1.
"""With default options, a power cut to the launcher's computer alone ends the job and deletes all its saved checkpoints.

CONTROL=1 adds `--sync-files always`."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "200", "awr"]
    expected, _ = lab.undisturbed(*job)
    lab.job_on(lab.disk("local", owner=lab.desk))
    lab.start_pool(3, disks=False)
    lab.run("--checkpoint-every", "1s", *(["--sync-files", "always"] if os.environ.get("CONTROL") else []), *job)
    lab.wait_event("saved", checkpoint=1)
    lab.desk.disks[0].sync()  # so the job is not new: its records exist, and only their ends are lost
    lab.wait_event("saved", checkpoint=4)
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    attach = lab.launch("attach")
    if attach.wait(90) == 1 and "--force" in attach.stderr():
        attach = lab.launch("attach", "--force")
    code, wrong = attach.wait(90), pc.differences(expected, lab.job)
    pc.time.sleep(1)
    copies = sum(len(os.listdir(machine.data / "parcels")) for machine in lab.machines)
    return code == 0 and not wrong, (f"attach exited with {code}, the job is {lab.status()['jobs'][0]['state']}, {copies} "
                                     f"checkpoint files are left, {len(wrong)} files are wrong: {attach.last_words()}")


pc.main(test)
