#!/usr/bin/env -S python3 -B
# Bug S840. Expected to fail.
"""Three coordinators lose power one by one, so that their logs differ. They return with a dead link between the two longest.
The longest still reaches the third, so the pool must resume. With --control the link to the third is the dead one."""
import json
import os
import signal
import subprocess
import sys

from rig import HOLDFAST, PORT, Missed, main, need, sh, within


def status(pool, name):
    asked = sh("ip", "netns", "exec", pool.space(name), "etcdctl", "--endpoints", f"https://{pool.address[name]}:{PORT + 1}", "--cacert",
               "authority.pem", "--cert", "seat.pem", "--key", "seat.key", "endpoint", "status", "-w", "json",
               cwd=next((pool.folder / name).glob("seats/*/tls")), env={"PATH": pool.env["PATH"]})
    return json.loads(asked)[0]["Status"]


def scenario(pool):
    def leads(name):
        return (it := status(pool, name)).get("leader") == it["header"]["member_id"]

    pool.found(3, slots=1, options=["--patience", "20s"])
    need("three coordinators", lambda: len(pool.seats()) == 3, 10)
    shortest, middle, longest = sorted(pool.alive, key=leads)
    # Each drain is an entry that the stopped etcd misses.
    for name in shortest, middle:
        os.kill(*pool.named(name, "etcd"), signal.SIGSTOP)
        subprocess.run(["ip", "netns", "exec", pool.hub, "timeout", "2", HOLDFAST, "drain", f"--pool={pool.address[longest]}:{PORT}", name],
                       env=pool.env, capture_output=True, check=False)
    pool.crash(*pool.alive)
    other = shortest if "--control" in sys.argv else middle
    for one, two in (longest, other), (other, longest):
        sh("ip", "-n", pool.space(one), "route", "add", "blackhole", pool.address[two])
    for name in pool.alive:
        pool.start(name)
    if within(18, lambda: pool.status()["majority"]):
        return True, "the pool has resumed"
    if (running := {name for name in pool.alive if pool.named(name, "etcd")}) != {longest, other}:
        raise Missed(f"there is no majority, and etcd runs on {running}")
    return False, f"only {longest} and {other} may vote, and they cannot reach each other"


main(scenario)
