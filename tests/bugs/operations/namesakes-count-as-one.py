#!/usr/bin/env python3
# Bug O152.
"""Hosts that have one name are counted, named in events and drained one by one."""
import json

from lab import check, main, until


def scenario(lab):
    hosts = [f"{lab.net}.{number + 1}" for number in range(4)]
    lab.env["HOLDFAST_POOL"] = ",".join(f"{host}:7400" for host in hosts)
    for host in hosts:
        lab.start("agent", "--name", "localhost", "--listen", f"{host}:7400", "--join", lab.env["HOLDFAST_POOL"], "--memory", "2G",
                  "--data-dir", lab.folder / host, "--slots", 1)
    until("init", lambda: lab.start("init").process.wait() == 0)
    lab.await_machines(4)
    lab.start("run", "-n", 4, "--events", lab.folder / "events", lab.build("ticker"), 1, 0).ends()
    events = map(json.loads, (lab.folder / "events").read_text().splitlines())
    names = {it["machine"] for it in events if it["event"] == "started"}
    check(names == {f"localhost@{host}" for host in hosts}, "the ranks have started on", names)
    lab.start("drain", f"localhost@{hosts[3]}").ends()
    until("three machines", lambda: len(lab.status().get("machines", [])) == 3)


main(scenario)
