#!/usr/bin/env python3
# Bug S301.
"""Where ranks share cores, short broadcasts that follow each other share their packets."""
from rig import Fault, Job, Pool, sh, verdict

CALLS = 20000


def packets_sent():
    lines = sh("nsenter", "--net=/run/netns/m0", "cat", "/proc/net/dev").stdout.splitlines()
    return next(int(line.split()[10]) for line in lines if "eth0" in line)


def main():
    with Pool(2, 24, options=["--cores", "1", "--patience", "10s"]) as pool:
        program, before = pool.build("broadcasts.c"), packets_sent()
        job = Job(pool, 48, program, CALLS)
        assert job.launcher.wait(240) == 0, job.last_words()
        packets = packets_sent() - before
        pool.say(f"{packets} packets for {CALLS} broadcasts")
        if packets > CALLS / 2:
            raise Fault("the broadcasts hardly share packets")


verdict(main)
