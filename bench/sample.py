#!/usr/bin/env python3
"""Prints once a second where this machine's time has gone, as a line of CSV, until it is ended.

Run it beside an agent. Times are in hundredths of a second of processor time, and `bench/phases.py` reads them.
"""
import contextlib
import os
import time
from collections import Counter
from pathlib import Path

PROCESSOR = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
COLUMNS = ("ranks_user", "ranks_system", "agent_loop", "agent", "etcd", "busy", "idle", "iowait", "steal",
           "packets", "sent_kb", "written_kb", "disk_busy")

Ticks = dict[tuple[int, str], int]


def stat(path: str) -> tuple[str, int, int, int]:
    """A process's or thread's name, parent, and user and system time."""
    head, _, tail = Path(path, "stat").read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], int(fields[1]), int(fields[11]), int(fields[12])


def processes() -> Ticks:
    """The time of each agent, of its etcd, and of all else that descends from it."""
    found = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            found[pid] = stat(f"/proc/{pid}")

    def is_below_holdfast(pid: int) -> bool:
        parent = found[pid][1]
        return parent in found and (found[parent][0] == "holdfast" or is_below_holdfast(parent))

    ticks: Ticks = {}
    for pid, (name, _, user, system) in found.items():
        if name == "etcd":
            ticks[pid, "etcd"] = user + system
        elif is_below_holdfast(pid):
            ticks[pid, "ranks_user"], ticks[pid, "ranks_system"] = user, system
        elif name == "holdfast":
            with contextlib.suppress(OSError):
                ticks[pid, "agent"], ticks[pid, "agent_loop"] = user + system, sum(stat(f"/proc/{pid}/task/{pid}")[2:])
    return ticks


def machine() -> Counter[str]:
    times = dict(zip(PROCESSOR, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False))
    totals = Counter({name: times.pop(name) for name in ("idle", "iowait", "steal")})
    totals["busy"] = sum(times.values())
    # A tunnel's traffic shows on two devices.
    devices = [line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent = max((int(it.split()[8]), int(it.split()[9])) for name, _, it in devices if name.strip() != "lo")
    totals["sent_kb"], totals["packets"] = sent[0] // 1000, sent[1]
    for disk in Path("/sys/block").glob("*/device"):
        fields = disk.with_name("stat").read_text().split()
        totals.update(written_kb=int(fields[6]) * 512 // 1000, disk_busy=int(fields[9]) // 10)
    return totals


def main() -> None:
    print("time", *COLUMNS, sep=",")
    ticks, totals = processes(), machine()
    while True:
        time.sleep(1 - time.time() % 1)
        ticks_before, ticks, totals_before, totals = ticks, processes(), totals, machine()
        spent = totals - totals_before
        for (pid, kind), now in ticks.items():
            spent[kind] += max(0, now - ticks_before.get((pid, kind), 0))
        print(int(time.time()), *(spent[name] for name in COLUMNS), sep=",", flush=True)


if __name__ == "__main__":
    main()
