#!/usr/bin/env -S python3 -B
# Bug S842.
# Needs idle cores, since it writes over a gigabyte.
"""Data folders are put back from copies, and nobody syncs those. A power cut under a later job then empties the file that says which
disk each is, so the machines return as strangers and the job waits for ever for the checkpoints that they have."""
import powercut as pc


def test(lab):
    words = ["-n", "3", lab.compile("scribbler.c"), "120", "-"]
    _, stdout = lab.undisturbed(*words)
    lab.start_pool(3)
    lab.cut(*lab.machines)
    for machine in lab.machines:
        backup = lab.folder / f"{machine.name}.backup"
        pc.sh("mv", machine.data, backup)
        pc.sh("cp", "-a", backup, machine.data)
    lab.boot(*lab.machines)
    pc.wait_for("a majority", lambda: lab.status().get("majority"), every=0.2)
    job = lab.run("--checkpoint-every", "200ms", *words)
    lab.wait_event("saved")
    ids = {machine: pc.read(machine.data / "disk") for machine in lab.machines}
    lab.cut(*lab.machines)
    if lab.events("finished"):
        raise pc.CannotRun("the job ended before the cut")
    if changed := {it.name: pc.read(it.data / "disk") for it in lab.machines if pc.read(it.data / "disk") != ids[it]}:
        return False, f"the cut has changed the disks' ids to {changed}"
    lab.boot(*lab.machines)
    code = job.wait(120)
    return code == 0 and job.stdout() == stdout, f"the job exited with {code}: {job.last_words()}"


pc.main(test)
