#!/usr/bin/env -S python3 -B
# Bug S6.
"""A rank's machine and both holders are lost, and the job waits for a disk. One holder's disk is put in a replacement machine,
whose agent has another name (by default, its host name). The agent deletes the last copy without a word. Starting it again under
the old name does not help.

CONTROL=1 starts it under the old name at once."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "7", lab.compile("scribbler.c"), "160", "a"]
    expected, stdout = lab.undisturbed(*job)
    lab.start_pool(7, slots=1)
    launcher = lab.run("--checkpoint-every", "2s", "--go-back", *job)
    lab.wait_event("saved", count=7)
    seats = {it["name"] for it in lab.status()["machines"] if it["coordinator"]}
    copysets = [[*it["holders"], lab.events("started", rank=it["rank"])[0]["machine"]] for it in lab.events("saved")]
    names = min(copysets, key=lambda names: len(seats & set(names)))
    if len(seats & set(names)) > 2:
        raise pc.CannotRun("every copyset has most of the seats")
    lab.cut(*map(lab.machine, names))
    pc.wait_for("the pause", lambda: any("copy" in it["reason"] for it in lab.events("paused")))
    holder = lab.machine(names[0])
    copies = lambda: len(list((holder.data / "parcels").glob("1-*")))
    before = copies()
    if not os.environ.get("CONTROL"):
        holder.name = "replacement"
        lab.boot(holder)
        pc.poll(lambda: lab.events("joined", machine="replacement") or holder.agent.poll() is not None, 20)
        pc.time.sleep(3)
        lab.cut(holder)
        holder.name = names[0]
    after = copies()
    lab.boot(holder)
    # If the three hold each other's ranks, the holder's own needs a second disk. That one's rank has no copy but the holder's.
    if any(copyset[-1] == names[0] and set(copyset) == set(names) for copyset in copysets):
        lab.boot(lab.machine(names[1]))
    code = launcher.wait(70 if after else 15)
    state = lab.status()["jobs"][0]
    return code == 0 and launcher.stdout() == stdout and not pc.differences(expected, lab.job), \
        f"the disk had {before} checkpoint files, and {after} were left; the job is {state['state']}: {state['reason']}"


pc.main(test)
