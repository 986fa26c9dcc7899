#!/usr/bin/env python3
# Bug S17.
# Needs idle cores, since its faults must land within a short time.
"""A rank gets SIGTERM three times before it sends anything, and its handler raises the signal again. Then the same by three
shutdowns, with a handler that aborts. Neither job may end for that."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import TooLate, main, need


def processes(job):
    return [e for e in job.events() if e["event"] in ("started", "restored", "moved") and e["rank"] == 1]


def scenario(pool):
    pool.found(6, slots=1)
    for handler in ("raise", "abort"):
        job, signalled, is_late = pool.run(2, handler, program="last-words"), None, False
        for earlier in range(3):
            need("rank 1 to run", lambda: len(processes(job)) > earlier)
            time.sleep(0.5)
            # Moves count above too, so the last signal's victim may not have been replaced yet.
            need("rank 1 to run again", lambda: job.places()[1] != signalled)
            name, pid = signalled = job.places()[1]
            if handler == "abort":
                pool.agents[name].terminate()
                time.sleep(0.2)
            try:
                os.kill(pid, signal.SIGTERM)
            except ProcessLookupError:
                is_late = True
                break
        if job.wait(90) != 0:
            return False, f"with a handler that calls {handler}, the launcher has code {job.code()}: {job.said()}"
        if is_late:
            raise TooLate("the rank had left its machine before the signal")
    return True, "both jobs ended with 0"


main(scenario)
