#!/usr/bin/env python3
# Bug R4.
"""One bit flips in the part of a sender log that is on disk, and the job ends with code 0 and a wrong answer."""
import sys
sys.dont_write_bytecode = True
import os, time
from pathlib import Path
from harness import CannotRun, Pool, main, wait_for


def flip_a_bit(pool, machine):
    """The spill file has no name, so it is reached through the agent's descriptor. Only a payload byte is changed."""
    for descriptor in Path(f"/proc/{pool.agents[machine].pid}/fd").iterdir():
        try:
            if str(pool.folder / machine / "scratch") not in os.readlink(descriptor):
                continue
            if descriptor.stat().st_size < 32 << 20:
                continue
            with open(descriptor, "r+b", buffering=0) as file:
                page = os.pread(file.fileno(), 4096, 24 << 20)
                at = page.find(b"\0AAA", 2048) - 4
                if at > 0:
                    os.pwrite(file.fileno(), bytes([page[at] ^ 1]), (24 << 20) + at)
                    os.fsync(file.fileno())
                    return True
        except FileNotFoundError:
            pass


def test():
    seen, right = [], None
    with Pool(5, 1, "--log-budget", "256M") as pool:
        program = pool.compile("spill-damage.c")
        for case, when in [("control", "early"), ("first delivery", "late"), ("replay", "early")]:
            job = pool.run("-n", 2, "--log-budget", "16M", "--log-disk", "1G", "--checkpoint-every", "600s", program, when)
            wait_for("the messages", lambda: ("sent" if when == "late" else "received") in job.stderr())
            time.sleep(0.5)
            if case != "control" and not flip_a_bit(pool, job.place(0)["machine"]):
                raise CannotRun("found no spill file to damage")
            if case != "first delivery":
                job.kill_rank(1)
            code, output = job.wait(30), job.stdout().strip()
            if case == "control":
                right = output
                if code != 0 or not job.events("restored"):
                    raise CannotRun(f"a replay from a sound spill file: exit code {code}, {job.complaint()}")
            elif output not in ("", right) or code == 0 and output != right:
                seen.append(f"{case}: exit code {code}, {output!r}")
            job.cancel()
    if seen:
        return False, f"one flipped bit in the spill file went unnoticed; instead of {right!r}: " + "; ".join(seen)
    return True, "a flipped bit in the spill file gave no wrong output"


main(test)
