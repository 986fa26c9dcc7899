#!/usr/bin/env python3
# Bug R6.
"""Every machine comes back from one old snapshot, and the user runs the advised `attach` a little later. The job may stop
or pause, but it must not end with code 0 and output that no execution could give."""
import os
import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, flaw_in_chain, main, need, note, sh, within

STEPS = 2500


def scenario(pool):
    pool.found(5)
    first = pool.run(4, STEPS, 10000, program="chain", options=OFTEN)
    first.await_saved(4)
    time.sleep(2)
    for name in pool.alive:
        pool.freeze(name)
    for name in pool.alive:
        sh("cp", "-a", "--sparse=always", pool.folder / name, pool.folder / f"{name}.old")
    for name in pool.alive:
        pool.thaw(name)
    # Some more life for the pool: 60 decrees, as an hour of checkpoints would add, and then a rank that fails.
    for _ in range(30):
        pool.ask("suspend", "1")
        pool.ask("resume", "1")
    first.await_saved(4)
    os.kill(first.places()[1][1], signal.SIGKILL)
    need("the rank to run again", lambda: first.events("caught_up"))
    first.await_saved(4)
    time.sleep(2)
    if first.code() is not None:
        raise Missed("the job ended too soon")
    pool.crash(*pool.alive)
    for name in pool.alive:
        shutil.rmtree(pool.folder / name)
        (pool.folder / f"{name}.old").rename(pool.folder / name)
        pool.start(name)
    last, text = first, ""
    if first.wait(40) == 75:
        note(f"after {first.lines()} lines the launcher says:", first.said(1))
        time.sleep(4)
        within(20, lambda: pool.job()[0] == "running")
        time.sleep(3)
        last, text = pool.attach("1"), first.text()
        last.wait(60)
    flaw = flaw_in_chain(text + last.text(), STEPS)
    if last.code() == 0 and flaw:
        return False, f"the job ended with code 0, and its output is spliced from two executions: {flaw}"
    return True, f"code {last.code()}, job {pool.job()}"


main(scenario)
