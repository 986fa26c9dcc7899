#!/usr/bin/env python3
# Bug R4.
"""A part of one machine's spill file cannot be read, and the job is ended as if the program had crashed (promise 7).

A read error in a mapped file is SIGBUS. Cutting the file short gives the same signal, and needs no faulty disk.
"""
import sys
sys.dont_write_bytecode = True
import os, time
from pathlib import Path
from harness import CannotRun, Pool, main, wait_for

RIGHT = f"sum {sum(range(96))}\n"


def cut_spill_file(pool, machine):
    for descriptor in Path(f"/proc/{pool.agents[machine].pid}/fd").iterdir():
        try:
            if str(pool.folder / machine / "scratch") in os.readlink(descriptor) and descriptor.stat().st_size > 32 << 20:
                os.truncate(descriptor, 24 << 20)
                return True
        except FileNotFoundError:
            pass


def test():
    with Pool(5, 2, "--log-budget", "256M") as pool:
        program = pool.compile("spill-unreadable.c")
        for strikes in False, True:
            job = pool.run("-n", 2, "--log-budget", "16M", "--log-disk", "1G", "--checkpoint-every", "600s", program)
            wait_for("the messages", lambda: "sent" in job.stderr())
            time.sleep(0.5)
            if job.place(0)["machine"] != job.place(1)["machine"]:
                raise CannotRun("the two ranks are not on one machine")
            if strikes and not cut_spill_file(pool, job.place(0)["machine"]):
                raise CannotRun("found no spill file")
            code = job.wait(60)
            if not strikes and (code, job.stdout()) != (0, RIGHT):
                raise CannotRun(f"without a fault: exit code {code}, {job.complaint()}")
        if code is None and job.events("paused"):
            return True, f"the job paused: {job.events('paused')[-1]['reason']}"
        if (code, job.stdout()) != (0, RIGHT):
            return False, f"four sound machines stood by, and the job ended with code {code}: {job.complaint()}"
    return True, "the job outlived an unreadable spill file"


main(test)
