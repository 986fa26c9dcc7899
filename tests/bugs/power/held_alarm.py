"""A rank is restored from memory, and waits for an alarm or its clock in some way, while an older replay needs its messages.

A script's arguments replace the job's options.
"""
import os
import signal
import sys

import powercut

RANKS = 9


def test(way: str, lab: powercut.Lab) -> tuple[bool, str]:
    lab.start_pool(RANKS, slots=1)
    options = sys.argv[1:] or ["--checkpoint-in-memory", "--checkpoint-every", "600s"]
    syncs = ["--sync-determinants"] * (way == "clock")
    job = lab.run("-n", RANKS, *options, *syncs, lab.compile("alarmed-sender.c"), way)
    lab.wait_event("saved", count=RANKS)
    if "--checkpoint-in-memory" in options:
        lab.wait_event("checkpointed_in_memory", count=3)
    if way == "clock":
        lab.wait_event("warning")
        lab.wait_event("checkpointed_in_memory", count=len(lab.events("checkpointed_in_memory")) + 3)
    started = {event["rank"]: event for event in lab.events("started")}
    copysets = {event["rank"]: {started[event["rank"]]["machine"], *event["holders"]} for event in lab.events("saved")}
    seats = {each["name"] for each in lab.status()["machines"] if each["coordinator"]}
    receiver = next((rank for rank, machines in copysets.items() if len(machines & seats) <= 2 and not machines & copysets[0]), None)
    if receiver is None:
        raise powercut.CannotRun("no rank has its copies apart from those of rank 0")
    away = copysets[receiver]
    # The receiver's checkpoint in memory is then gone, and it has only its saved one.
    os.kill(started[0]["pid"], signal.SIGSTOP)
    lab.cut(*map(lab.machine, away))
    os.kill(started[0]["pid"], signal.SIGKILL)
    lab.boot(*map(lab.machine, away))
    lab.wait_event("restored", rank=receiver)
    (lab.job / "stop").touch()
    return job.wait(40) == 0, job.last_words()
