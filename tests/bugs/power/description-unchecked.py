#!/usr/bin/env -S python3 -B
# Bug R8.
"""The pool loses power before the job's first checkpoint. One bit flips in one machine's copy of the job's description, in an
argument. The rank that starts there runs with that argument, and the job ends with 0 and a wrong result.

CONTROL=1 flips nothing."""
import os
import powercut as pc


def test(lab):
    lab.start_pool(3, slots=1)
    launcher = lab.run("--checkpoint-every", "600s", "-n", "3", lab.compile("adder.c"), "2000000")
    lab.wait_event("started", count=3)
    pc.time.sleep(1)
    lab.cut(*lab.machines)
    if lab.events("saved"):
        raise pc.CannotRun("there is a checkpoint")
    (description,) = lab.machines[0].data.glob("staged/*/.job")
    if not os.environ.get("CONTROL"):
        description.write_bytes(description.read_bytes().replace(b"2000000", b"3000000"))
    lab.boot(*lab.machines)
    lab.wait_event("restored", count=3)
    if not lab.events("restored", machine="m0"):
        raise pc.CannotRun("no rank went to that machine")
    (lab.job / "go").touch()
    code, printed = launcher.wait(40), launcher.stdout().decode().strip()
    return code == 0 and printed == "6000000", f"the job exited with {code}, and printed {printed} for 6000000"


pc.main(test)
