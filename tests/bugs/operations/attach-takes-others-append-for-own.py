#!/usr/bin/env python3
# Bug A1.
"""The launcher is killed, or stands still, just before or just after the call that appends a line. Another program then appends the
same line. After `attach` the log must have both."""
import os
import signal
import subprocess
from pathlib import Path

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { int log = open("log", O_WRONLY | O_APPEND); say("begun"), await("go"), write(log, "done\n", 5); }
'''
PWRITEV2 = "328 "


def scenario(desk):
    pool, model, log, saw = desk.found(), desk.build("model", SOURCE), desk.work / "log", []
    for number, (moment, is_killed) in enumerate([("enter", True), ("exit", True), ("enter", False)], 1):
        log.write_text("")
        job = desk.start("run", pool, "-n", 1, model)
        job.until_printed("begun")
        tracer = desk.agents["tracer"] = subprocess.Popen(
            ["strace", "-o/dev/null", f"-einject=pwritev2:delay_{moment}=100s", "-etrace=pwritev2", f"-p{job.process.pid}"], stderr=subprocess.PIPE)
        tracer.stderr.readline()
        (desk.work / "go").touch()
        call = Path(f"/proc/{job.process.pid}/syscall")
        job.until("the call", lambda call=call, moment=moment: log.read_text() if moment == "exit" else call.read_text().startswith(PWRITEV2))
        if is_killed:
            os.killpg(job.process.pid, signal.SIGKILL), tracer.kill(), job.wait()
        with open(log, "a") as file:
            file.write("done\n")
        saw.append((desk.start("attach", *["--force"] * (not is_killed), pool, number).wait(), log.read_text().count("done\n")))
        job.send(signal.SIGKILL), tracer.kill(), desk.ask("cancel", pool, number), (desk.work / "go").unlink()
    return saw == [(0, 2)] * 3, f"the codes and counts of lines are {saw}"


main(scenario)
