#!/usr/bin/env -S python3 -B
# Bug S5.
"""The whole pool loses power. One of five seats comes back first, with an old disk from when it was the only machine. It serves
alone. The four current seats, a majority, then follow it: the job is forgotten and its checkpoints are deleted.

LEAD=0 boots all five together, after which the pool needs `rebuild`. CONTROL=1 boots the old one 8 s after the others."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "5", lab.compile("scribbler.c"), "200", "a"]
    expected, _ = lab.undisturbed(*job)
    lab.start_pool(1, slots=1)
    founder, disk, old = lab.machines[0], lab.machines[0].disks[0], lab.folder / "old.img"
    pc.time.sleep(1.5)
    lab.cut(founder)
    pc.sh("cp", "--sparse=always", disk.image, old)
    lab.boot(founder)
    lab.add_machines(4)
    pc.time.sleep(3)
    launcher = lab.run("--checkpoint-every", "2s", *job)
    lab.wait_event("saved", checkpoint=2)
    pc.time.sleep(1.2)
    lab.cut(*lab.machines)
    copies = lambda: sum(len(list(machine.data.glob("parcels/1-*"))) for machine in lab.machines)
    disk.unmount(), os.replace(old, disk.image), disk.mount()
    before, first, then = copies(), [founder], lab.machines[1:]
    if os.environ.get("CONTROL"):
        first, then = then, first
    lab.boot(*first)
    pc.time.sleep(float(os.environ.get("LEAD", 8)))
    lab.boot(*then)
    if launcher.wait(45) == 75:
        pc.time.sleep(10)
        launcher = lab.launch("attach")
        launcher.wait(45)
    code = launcher.wait(0)
    return code == 0 and not pc.differences(expected, lab.job), \
        f"the launcher's code is {code}, and {copies()} of {before} checkpoint files are left: {launcher.last_words()}"


pc.main(test)
