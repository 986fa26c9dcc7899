#!/usr/bin/env python3
# Bug R4.
"""One bit flips in a sender log on disk, which then migrates with its rank. The job must end with the right answer."""
import sys
sys.dont_write_bytecode = True
import os, signal
from pathlib import Path
from harness import Pool, main, wait_for

WORDS = 96 << 17
RIGHT = f"sum {(0x4141410000000000 * WORDS + WORDS * (WORDS - 1) // 2) % (1 << 64):016x}\n"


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
    with Pool(5, 1, "--log-budget", "256M") as pool:
        options = "--log-budget", "16M", "--log-disk", "1G", "--checkpoint-every", "2s"
        job = pool.run("-n", 2, *options, pool.compile("spill-damage.c"), "late")
        wait_for("the receiver", lambda: job.place(1))
        wait_for("the messages", lambda: "sent" in job.stderr())
        job.kill_rank(1, signal.SIGSTOP)
        first = job.place(0)
        wait_for("a spill file to damage", lambda: flip_a_bit(pool, first["machine"]))
        pool.agents[first["machine"]].terminate()
        wait_for("the machine to go", lambda: pool.agents[first["machine"]].poll() is not None)
        job.kill_rank(1, signal.SIGCONT)
        code = job.wait(60)
        return (code, job.stdout()) == (0, RIGHT), f"exit code {code}, and {job.stdout()!r} for {RIGHT!r}"


main(test)
