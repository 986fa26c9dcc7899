#!/usr/bin/env python3
# Bug V120.
"""The launcher is lost just after a rank's write, with its unsynced ledger, as in a power cut. `attach` must go on if nobody has
touched the file since, and refuse if another program has written there, or has put the old bytes back some seconds later."""
import signal
import subprocess
import time

from desk import PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { int flag = open("flag", O_RDWR); say("begun"), await("go"), pwrite(flag, "1", 1, 0); }'


def scenario(desk):
    pool, model, flag, saw = desk.found(), desk.build("model", SOURCE), desk.work / "flag", []
    for number, (theirs, later) in enumerate([(None, 0), ("2", 0), ("0", 6)], 1):
        flag.write_text("0")
        job = desk.start("run", pool, "-n", 1, model)
        job.until_printed("begun")
        tracer = desk.agents["tracer"] = subprocess.Popen(
            ["strace", "-fo/dev/null", f"-P{flag}", "-etrace=fsync", "-einject=fsync:delay_enter=5s", f"-p{job.process.pid}"], stderr=subprocess.PIPE)
        tracer.stderr.readline()
        (desk.work / "go").touch()
        job.until("the write", lambda: flag.read_text() == "1")
        job.send(signal.SIGKILL), tracer.kill(), job.wait()
        for ledger in [*desk.work.glob(".holdfast-*/ledger"), *desk.work.glob(".holdfast-*/writes")]:
            ledger.unlink()
        time.sleep(later)
        if theirs:
            flag.write_text(theirs)
        saw.append((desk.start("attach", pool, number).wait(), flag.read_text()))
        desk.ask("cancel", pool, number), (desk.work / "go").unlink()
    return saw == [(0, "1"), (1, "2"), (1, "0")], f"the codes and flags are {saw}"


main(scenario)
