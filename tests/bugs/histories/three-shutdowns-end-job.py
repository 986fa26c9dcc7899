#!/usr/bin/env python3
# Bug S1.
# Needs idle cores, since its faults must land within a short time.
"""The machine of a rank that only receives is shut down as init or a batch system does it: SIGTERM to all its processes,
and SIGKILL two seconds later. That happens four times, with every rank saved three times in between.

With --control the sender's machine is shut down instead. With --kill only the rank is killed, by SIGKILL, 11 times.
With --replay the sender's machine is shut down again and again while that rank still replays."""

import os
import signal
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, say, until


def main(folder):
    in_replay, only_kill = "--replay" in sys.argv, "--kill" in sys.argv
    rank = int(in_replay or "--control" in sys.argv)
    pool = Pool(folder, 6, "--slots 1 --cores 1")
    job = Job(pool, 2, "", f"--checkpoint-every {'15s' if in_replay else '500ms'}", source="collector.c", watch=False)
    if in_replay and until(lambda: job.saved_since(0, 1), 40):
        time.sleep(12)
    for count in range(1, 12 if only_kill else 5):
        moment = 0 if in_replay else time.time()
        if not until(lambda: job.saved_since(moment, 1 if in_replay else 3) and len(pool.seats()) == 5, 40, 0.3):
            raise NotLanded(f"the job is not saved: {job.last_words()}")
        machine, saved = job.home(rank), job.since(moment, "saved")[-1]["checkpoint"]
        say(f"fault {count}, on {machine}, after checkpoint {saved}")
        if only_kill:
            os.kill([event["pid"] for event in job.history() if event.get("rank") == rank and "pid" in event][-1], signal.SIGKILL)
            time.sleep(1)
        else:
            machine.signal(signal.SIGTERM, times=1)
            time.sleep(2)
            pool.power_off(machine)
            machine.start()
        if job.launcher.poll() is not None:
            print(f"fault {count} ended the job with code {job.launcher.returncode}, after {saved} saved checkpoints: {job.since(0, 'finished')[-1].get('reason')}")
            return 1
    job.finish(40)
    output = (job.folder / "stdout").read_text().strip()
    print(f"the job outlived {count} faults, and ended with code {job.launcher.poll()} and the output `{output}`")
    return int((job.launcher.poll(), output) != (0, "right"))


harness.enter(main, 200)
