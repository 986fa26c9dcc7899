#!/usr/bin/env python3
# Bug O10.
"""The launcher passes a signal on although the one agent that it was given is gone."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

HANDLER = "volatile sig_atomic_t asked; void note(int number) { asked = 1; }"
BODY = r"""
    signal(SIGUSR1, note), put("running", "");
    while (!asked) usleep(20000), barrier();
"""


def test(folder):
    pool, cwd = Pool(folder, 4, 1), fresh(folder, "run")
    job = Job(cwd, f"--pool=127.0.0.1:{pool.ports['m3']}", "-n", 1, model(folder, BODY, HANDLER), env=pool.env)
    job.until("it runs", (cwd / "running").exists)
    pool.crash("m3")
    job.process.send_signal(signal.SIGUSR1)
    return job.wait(30) == 0, f"after the signal, the job's code is {job.process.poll()}"


main(test)
