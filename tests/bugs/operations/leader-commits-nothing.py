#!/usr/bin/env python3
# Bug H670.
"""etcd's leader can send no full-sized packets, so its heartbeats pass and its entries do not. The pool must go on under another.
It needs `nft`, which is used only inside that machine's namespace."""
import json
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import PORT, expected, main, need, sh

# Only etcd's packets, so that it does not matter where the job is placed.
# Some versions of nft merge two `!=` on adjacent ports into one comparison, which spares nothing.
LARGE = f"tcp sport {PORT} accept; tcp dport {PORT} accept; oifname eth0 meta l4proto tcp meta length > 1000"
RULES = "table ip rig { chain output { type filter hook postrouting priority 0; %s drop; }; }" % LARGE


def leads(pool, name):
    for tls in (pool.folder / name).glob("seats/*/tls"):
        asked = subprocess.run(
            ["ip", "netns", "exec", pool.space(name), "etcdctl", "--endpoints", f"https://{pool.address[name]}:{PORT + 1}", "--cacert",
             "authority.pem", "--cert", "seat.pem", "--key", "seat.key", "endpoint", "status", "-w", "json"],
            cwd=tls, env={"PATH": pool.env["PATH"]}, capture_output=True)
        return any(it["Status"].get("leader") == it["Status"]["header"]["member_id"] for it in json.loads(asked.stdout or "[]") or [])


def scenario(pool):
    pool.found(3)
    need("three coordinators", lambda: len(pool.seats()) == 3)
    leader = need("a leader", lambda: next((name for name in pool.alive if leads(pool, name)), None))
    sh("ip", "netns", "exec", pool.space(leader), "nft", "-f", "-", input=RULES)
    job = pool.run(2, 5, 0, "x" * 3000)  # the decree has the command line
    return job.wait(90) == 0 and job.text() == expected(2, 5), f"the code is {job.code()}, after {job.lines()} lines: {job.said()}"


main(scenario)
