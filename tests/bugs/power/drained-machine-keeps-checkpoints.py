#!/usr/bin/env -S python3 -B
# Bug J14. Expected to fail.
"""Machines are drained in turn, lose power as soon as `drain` returns, and come back. None may set the job's checkpoints aside for good."""
import powercut as pc


def test(lab):
    lab.start_pool(4)
    lab.run("--checkpoint-every", "1s", "-n", "6", lab.compile("scribbler.c"), "100000", "a")
    for machine in lab.machines * 2:
        lab.wait_event("saved", count=len(lab.events("saved")) + 12)
        lab.ask("drain", machine.name)
        lab.cut(machine)
        lab.boot(machine)
        pc.wait_for("four machines", lambda: len(lab.status().get("machines", [])) == 4)
    lab.ask("cancel", "1")
    left = lambda: [path for machine in lab.machines for path in machine.data.glob("set-aside/*")]
    return pc.poll(lambda: not left(), 10), f"set aside: {left()}"


pc.main(test)
