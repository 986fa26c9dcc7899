#!/usr/bin/env python3
# Bug X9.
"""The launcher shares a computer with agents, as in the tutorial and on the Kubernetes head. Ranks are kept from their data folders."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    data = lab.folder("home/data")
    pool = lab.pool(token=lab.token(), data=data)
    events = lab.home / "events"
    keys = [next((data / f"m{index}").glob("seats/*/tls/seat.key")) for index in range(3)]
    steps = [word for key in keys for word in ("child", f"grep -l PRIVATE {key} | sed 's/^/child read /'", "read", key)]
    text = lab.run("run", *pool, "-n", 1, "--events", events, lab.probe, *steps)
    need(lab.events(events, "started"), "the job did not run: " + text[-300:])
    own = keys[int(lab.events(events, "started")[0]["machine"][1:])]
    need(f"child read {own}" not in text, "the control went wrong: a child of the rank read its agent's key")
    return ["with fopen() a rank read its own agent's key to etcd"] * (f"read {own}: done" in text and "PRIVATE KEY" in text)


main(test, "a rank cannot read its agent's data folder through the launcher")
