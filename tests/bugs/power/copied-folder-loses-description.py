#!/usr/bin/env -S python3 -B
# Bug K15.
"""A running job's data folders are put back from copies, and nobody syncs those. The job is saved again, and then the power fails.
Its description and program must still be there."""
import powercut as pc


def test(lab):
    words = ["-n", "3", lab.compile("scribbler.c"), "600", "-"]
    lab.start_pool(3)
    lab.run("--checkpoint-every", "200ms", *words)
    lab.wait_event("saved")
    lab.cut(*lab.machines)
    for machine in lab.machines:
        backup = lab.folder / f"{machine.name}.backup"
        pc.sh("mv", machine.data, backup)
        pc.sh("cp", "-a", backup, machine.data)
    staged = {path: pc.read(path) for it in lab.machines for name in (".job", "scribbler") for path in it.data.glob(f"staged/*/{name}")}
    saves = len(lab.events("saved"))
    lab.boot(*lab.machines)
    lab.wait_event("saved", count=saves + 4)
    lab.cut(*lab.machines)
    if lab.events("finished") or not staged:
        raise pc.CannotRun("the job ended before the cut")
    lost = [path for path, contents in staged.items() if pc.read(path) != contents]
    return not lost, f"the cut has changed {len(lost)} of {len(staged)} staged files"


pc.main(test)
