#!/usr/bin/env python3
# Bug R70.
"""A bit flips in a block of a log on disk after the receiver has begun to read that block."""
import sys
sys.dont_write_bytecode = True
import os
from pathlib import Path
from harness import CannotRun, Pool, main, wait_for

NEXT_MESSAGE = (0x4141414100000000 + 10000).to_bytes(8, "little")


def find_on_disk(pool, machine):
    """The spill file has no name, so it is reached through the agent's descriptor."""
    for descriptor in Path(f"/proc/{pool.agents[machine].pid}/fd").iterdir():
        try:
            is_spill = str(pool.folder / machine / "scratch") in os.readlink(descriptor) and descriptor.stat().st_size > 24 << 20
            if is_spill and (at := descriptor.read_bytes().find(NEXT_MESSAGE)) >= 0:
                return descriptor, at
        except FileNotFoundError:
            pass


def test():
    with Pool(3, 2, "--log-budget", "256M") as pool:
        program = pool.compile("spill-damage-later.c")
        job = pool.run("-n", 2, "--log-budget", "16M", "--log-disk", "1G", "--checkpoint-every", "600s", program)
        wait_for("the messages", lambda: "sent" in job.stderr())
        if (machine := job.place(0)["machine"]) != job.place(1)["machine"]:
            raise CannotRun("the ranks do not share a machine")
        spill, at = wait_for("the message on disk", lambda: find_on_disk(pool, machine))
        (job.folder / "start").touch()
        wait_for("the pause", lambda: "awaits go-on" in job.stderr())
        with open(spill, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([NEXT_MESSAGE[0] ^ 1]), at)
        (job.folder / "go-on").touch()
        if (code := job.wait(60)) != 0:
            raise CannotRun(f"exit code {code}, {job.complaint()}")
        return job.stdout() == "0 words are wrong\n", f"exit code 0, {job.stdout().strip()}"


main(test)
