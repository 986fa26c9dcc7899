#!/usr/bin/env -S python3 -B
# Bug S6.
"""A live holder's data folder is copied to a new machine. That must join as another disk, and displace nobody."""
import powercut as pc


def test(lab):
    lab.start_pool(3, slots=1)
    lab.run("--checkpoint-every", "600s", "-n", "3", lab.compile("adder.c"), "2000000")
    original, start_agent = lab.machines[0], lab.start_agent
    pc.wait_for("records", lambda: (original.data / "records/1").exists())

    def start_clone(machine):
        machine.data.mkdir(mode=0o700)
        pc.sh("cp", "-a", *(original.data / name for name in ("disk", "history", "records")), machine.data)
        start_agent(machine)

    lab.start_agent = start_clone
    lab.add_machines(1)
    return not lab.events("restored"), f"the clone has joined, and {len(lab.events('restored'))} ranks were restored"


pc.main(test)
