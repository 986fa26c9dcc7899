#!/usr/bin/env -S python3 -B
# Bug R5.
"""A machine stands still in a bulk write and is given up. The job is cancelled before the replay has come to that write.
The user runs another job, which ends well. The old process wakes, and must not write into that job's output."""
import os
import signal
import powercut as pc


def test(lab):
    program, data = lab.compile("bulk.c"), lab.job / "data"
    lab.start_pool(4, slots=1, disks=False, beside=True)
    first = lab.run("--checkpoint-every", "1s", "--min-machines", "4", "-n", "3", program, "a", "100", "new")
    lab.wait_event("saved", rank=2)
    machine = lab.machine(lab.events("started", rank=2)[0]["machine"])
    (lab.job / "go").touch()
    pc.wait_for("the bulk write", lambda: data.exists() and data.stat().st_size > 10 << 20, every=0.005)
    machine.signal(signal.SIGSTOP)
    lab.wait_event("lost")
    lab.wait_event("paused")
    lab.ask("cancel", "1")
    if first.wait(30) != 143 or lab.run("-n", "3", program, "b", "100", "new").wait(60) != 0:
        raise pc.CannotRun("the jobs did not end as planned")
    if pc.read(data) != b"b" * (100 << 20):
        raise pc.CannotRun("the second job's output was wrong from the start")
    for pid in sorted(machine.pids(), reverse=True):
        os.kill(pid, signal.SIGCONT)
    pc.time.sleep(4)
    stale = pc.read(data).count(b"a")
    return stale == 0, f"the second job ended with 0 and the right file; then {stale} bytes of the first job's appeared in it"


pc.main(test)
