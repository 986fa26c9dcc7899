#!/usr/bin/env -S python3 -B
# Bug L9.
"""Of two `restart`s that begin a moment apart, both go on: the second returns the files under the first, and both append to them.
The second is slowed while it checks the set, as a large archive would slow it.

CONTROL=1 begins the second once the pool has the first."""
import os
import signal
import powercut as pc


def holds_lock(launcher):
    return any(line.split()[1::3][:2] == ["FLOCK", str(launcher.process.pid)] for line in open("/proc/locks"))


def test(lab):
    program, archive = lab.compile("scribbler.c"), lab.folder / "archive"
    os.truncate(program, 60 << 20)  # a real model's size
    job = ["-n", "3", program, "140", "a", ".", "16"]
    expected, _ = lab.undisturbed(*job)
    lab.start_pool(3, disks=False)
    old = lab.run("--checkpoint-every", "1s", "--archive", archive, *job)
    lab.wait_event("archived")
    lab.ask("cancel", "1"), old.wait(20)
    first = lab.launch("restart", archive)
    if os.environ.get("CONTROL"):
        lab.wait_event("accepted", count=2)
    else:
        # Between returning the files and submitting the job, while it sends the program to the machines.
        pc.wait_for("the first restart", lambda: "restarting" in first.stderr() and not holds_lock(first)
                    or len(lab.events("accepted")) > 1, every=0)
        first.process.send_signal(signal.SIGSTOP)
    second = lab.launch("restart", archive)
    pc.poll(lambda: holds_lock(second) or second.process.poll() is not None, 20, 0)
    second.process.send_signal(signal.SIGSTOP)
    first.process.send_signal(signal.SIGCONT)
    pc.poll(lambda: len(lab.events("accepted")) > 1, 20), pc.time.sleep(1)
    second.process.send_signal(signal.SIGCONT)
    codes, wrong = [first.wait(45), second.wait(30)], pc.differences(expected, lab.job)
    return 0 in codes and not wrong, f"the restarts exited with {codes}; {wrong or second.last_words()}"


pc.main(test)
