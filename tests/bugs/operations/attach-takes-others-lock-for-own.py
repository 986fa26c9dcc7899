#!/usr/bin/env python3
# Bug A1.
"""A rank takes a lock by making a folder, and the launcher's process group is killed amid that call. If the call has been made,
`attach` must go on. If another program has been first, the rank must not be told that it has the lock."""
import os
import signal
import subprocess
import time

from desk import PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { say("begun"), await("go"), say(mkdir("lock", 0700) ? "taken" : "mine"); }'
REFUSED = (1, False, True)
# A call that is held up for longer may outlast the lease, and then leaves no receipt.
LEASE_SECONDS = 2.5


def scenario(desk):
    pool, model, lock, saw = desk.found(), desk.build("model", SOURCE), desk.work / "lock", []
    first = {(0, True, False)}
    for number, moment in enumerate(["exit", "enter"], 1):
        job, trace = desk.start("run", pool, "-n", 1, model), desk.root / f"trace{number}"
        job.until_printed("begun")
        tracer = desk.agents["tracer"] = subprocess.Popen(
            ["strace", f"-fo{trace}", "-etrace=mkdirat", f"-einject=mkdirat:delay_{moment}=100s", f"-p{job.process.pid}"], stderr=subprocess.PIPE)
        tracer.stderr.readline()
        began = time.time()
        (desk.work / "go").touch()
        job.until("the call", lock.exists if moment == "exit" else lambda trace=trace: "mkdirat(" in trace.read_text())
        lock.mkdir(exist_ok=True)
        os.killpg(job.process.pid, signal.SIGKILL), tracer.kill()
        need("the launcher's end", lambda job=job: job.code() is not None)
        successor = desk.start("attach", pool, number)
        saw.append((successor.wait(), "mine" in successor.text(), "was making" in successor.said()))
        if time.time() - began > LEASE_SECONDS:
            first.add(REFUSED)
        desk.ask("cancel", pool, number), (desk.work / "go").unlink(), lock.rmdir()
    return saw[0] in first and saw[1] == REFUSED, f"the codes, the ranks' claims and the refusals are {saw}"


main(scenario)
