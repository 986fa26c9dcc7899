#!/usr/bin/env python3
# Bug S17.
"""A rank gets SIGTERM three times before it sends anything, and its handler raises the signal again. Then the same by three
shutdowns, with a handler that aborts. Neither job may end for that."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import main, need


def processes(job):
    return [e for e in job.events() if e["event"] in ("started", "restored", "moved") and e["rank"] == 1]


def scenario(pool):
    pool.found(6, slots=1)
    for handler in ("raise", "abort"):
        job = pool.run(2, handler, program="last-words")
        shut_down = set()
        for earlier in range(3):
            need("rank 1 to run", lambda: len(processes(job)) > earlier and job.places()[1][0] not in shut_down)
            time.sleep(0.5)
            name, pid = job.places()[1]
            if handler == "abort":
                shut_down.add(name)
                pool.agents[name].terminate()
                time.sleep(0.2)
            os.kill(pid, signal.SIGTERM)
        if job.wait(90) != 0:
            return False, f"with a handler that calls {handler}, the launcher has code {job.code()}: {job.said()}"
    return True, "both jobs ended with 0"


main(scenario)
