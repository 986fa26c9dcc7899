#!/usr/bin/env -S python3 -B
# Bug S3.
"""The whole pool loses power. One bit of one holder's copy is damaged, and the rank's other holder boots 15 s after the rest.
Its sound copy is deleted as it joins, and the job never goes on.

CONTROL=late damages nothing; CONTROL=1 boots all machines together."""
import os
import powercut as pc


def test(lab):
    job, control = ["-n", "5", lab.compile("scribbler.c"), "200", "a"], os.environ.get("CONTROL")
    expected, stdout = lab.undisturbed(*job)
    lab.start_pool(5, slots=1, options=["--trust-disks"])  # or the pool would wait for the late one
    launcher = lab.run("--checkpoint-every", "4s", *job)
    saved = lab.wait_event("saved", rank=0)
    pc.time.sleep(1.5)
    lab.cut(*lab.machines)
    damaged, late = map(lab.machine, saved["holders"])
    copies = lambda machine: list((machine.data / "parcels").glob("1-0-*"))
    if control != "late":
        with open(max(copies(damaged), key=lambda path: path.stat().st_size), "r+b") as image:
            image.seek(100000)
            byte = image.read(1)[0]
            image.seek(100000), image.write(bytes([byte ^ 1]))
    before = len(copies(late))
    lab.boot(*[machine for machine in lab.machines if machine is not late or control == "1"])
    if control != "1":
        pc.poll(lambda: lab.events("restored"), 30), pc.time.sleep(3)
        lab.boot(late)
    code = launcher.wait(45)
    state = lab.status()["jobs"][0]
    return code == 0 and launcher.stdout() == stdout and not pc.differences(expected, lab.job), \
        f"all disks are back; the late holder had {before} files of rank 0 and has {len(copies(late))}; the job is {state['state']}: {state['reason']}"


pc.main(test)
