#!/usr/bin/env python3
# Bug S7.
"""Two triples of machines crash. One comes back with its disks, and the job waits for the other. Meanwhile the three that
are back are drained one by one, and each is replaced if `drain` says that it has left. That must not cost the job.

With the argument `control` nothing is drained."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, need, note

STEPS = 600


def scenario(pool):
    pool.found(9, slots=1)
    job = pool.run(9, STEPS, 10000, options=OFTEN)
    job.await_saved(9)
    triples = set(job.copysets().values())
    if len(triples) != 3:
        raise Missed("the machines do not form three triples")

    def crash_a_triple():
        seats = set(pool.seats())
        three = min(triples, key=lambda three: len(three & seats))
        triples.remove(three)
        for name in three:
            pool.freeze(name)
        pool.crash(*three)
        need("the three to be given up", lambda: three <= {event["machine"] for event in job.events("lost")})
        need("new seats", lambda: len(pool.seats()) == min(5, 3 * len(triples)))
        time.sleep(2)
        return three

    late, early = crash_a_triple(), crash_a_triple()
    for name in early:
        pool.start(name)
    need("three to be back", lambda: len(pool.machines()) == 6)
    time.sleep(5)
    note(pool.job())
    left = []
    for name in [] if "control" in sys.argv else sorted(early):
        reply = pool.ask("drain", "--timeout", "10s", name)
        note(reply.stderr.strip())
        if reply.returncode == 0:
            left.append(name)
            pool.destroy(name)
            pool.add()
            time.sleep(2)
    for name in late:
        pool.start(name)
    if job.wait(40) == 0 and job.text() == expected(9, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"`drain` said that {', '.join(left)} had left, with code 0; now the job is {pool.job()}"


main(scenario)
