#!/usr/bin/env python3
# Bug A1.
"""The launcher is killed just as it has made a name, which another program then removes. `attach` must not make it again."""
import signal
import subprocess

from desk import PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { say("begun"), await("go"), mkdir("flag", 0700); }'


def scenario(desk):
    pool, flag = desk.found(3), desk.work / "flag"
    job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE))
    job.until_printed("begun")
    tracer = desk.agents["tracer"] = subprocess.Popen(
        ["strace", "-fo/dev/null", "-etrace=mkdirat", "-einject=mkdirat:delay_exit=5s", f"-p{job.process.pid}"], stderr=subprocess.PIPE)
    tracer.stderr.readline()
    (desk.work / "go").touch()
    job.until("the name", flag.exists)
    job.stop(signal.SIGKILL)
    flag.rmdir()
    code = desk.start("attach", pool).wait()
    return not flag.exists(), f"code {code}, and the name is there again: {flag.exists()}"


main(scenario)
