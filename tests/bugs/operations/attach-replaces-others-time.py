#!/usr/bin/env python3
# Bug V214.
"""The launcher is killed between a rank's write and its sync. Another program then sets the file's time, which `attach` must
leave as it is. With `--without-ledger` the unsynced ledger is lost too, as in a power cut."""
import os
import signal
import subprocess
import sys

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int file = open("result", O_WRONLY | (*argv[1] == 'a' ? O_APPEND : 0));
    say("begun"), await("go"), write(file, "1", 1);
}
'''
LOSES_LEDGER = "--without-ledger" in sys.argv


def scenario(desk):
    pool, model, result, saw = desk.found(), desk.build("model", SOURCE), desk.work / "result", []
    for number, mode in enumerate("w" if LOSES_LEDGER else "wa", 1):
        result.write_text("")
        job = desk.start("run", pool, "-n", 1, model, mode)
        job.until_printed("begun")
        tracer = desk.agents["tracer"] = subprocess.Popen(
            ["strace", "-fo/dev/null", f"-P{result}", "-etrace=fsync", "-einject=fsync:delay_enter=100s", f"-p{job.process.pid}"], stderr=subprocess.PIPE)
        tracer.stderr.readline()
        (desk.work / "go").touch()
        job.until("the write", result.read_text)
        job.send(signal.SIGKILL), tracer.kill(), job.wait()
        for ledger in desk.work.glob(".holdfast-*/ledger") if LOSES_LEDGER else []:
            ledger.unlink()
        os.utime(result, (16, 16))
        saw.append((desk.start("attach", pool, number).wait(), result.read_text(), result.stat().st_mtime))
        (desk.work / "go").unlink()
    return set(saw) == {(0, "1", 16)}, f"the codes, contents and times are {saw}"


main(scenario)
