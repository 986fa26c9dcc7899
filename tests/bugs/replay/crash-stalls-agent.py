#!/usr/bin/env python3
# Bug H9.
# Needs idle cores, since it fails if a healthy machine is given up.
"""One rank is killed, its agent stands still to checksum that rank's log, and the healthy machine is given up.

The agents are told that they have 64 cores, as on a large node, so that 4 GiB of log stay in memory. It needs about 5 GB.
"""
import sys
sys.dont_write_bytecode = True
import re, time
from harness import CannotRun, Pool, main, wait_for


def attempt(pool, program, mebibytes):
    job = pool.run("-n", 2, "--checkpoint-every", "600s", program, mebibytes)
    wait_for("the messages", lambda: "received" in job.stderr())
    time.sleep(0.5)
    machine = job.place(0)["machine"]
    if job.place(1)["machine"] != machine or job.events("lost") or not job.kill_rank(0):
        raise CannotRun("the kill did not land on an undisturbed machine with both ranks")
    wait_for("a restore", lambda: job.events("restored", rank=0))
    deadline = time.time() + 3
    while time.time() < deadline and not job.events("lost"):
        time.sleep(0.05)
    time.sleep(3 * bool(job.events("lost")))
    job.cancel()
    stalls = re.findall(r"stood still milliseconds=(\d+)", pool.log(machine))
    if job.events("lost", machine=machine):
        return f"machine {machine} was given up with rank 1 alive on it; its agent stood still for {'+'.join(stalls) or '?'} ms"


def test():
    with Pool(4, 2, "--cores", 64, "--log-budget", "6G") as pool:
        program = pool.compile("crash-stalls-agent.c")
        if problem := attempt(pool, program, 100):
            raise CannotRun(f"the control, with 100 MiB of log: {problem}")
        problem = attempt(pool, program, 4096)
    return not problem, f"rank 0 was killed with 4 GiB of log in memory: {problem or 'only it was restored'}"


main(test)
