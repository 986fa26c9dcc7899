#!/usr/bin/env python3
# Bug R6.
"""A false `rebuild --destroyed` on the far side of a cut, and then the `attach` that the launcher advises. The job may stop or pause,
but it must not end with code 0 and output that no execution could give. With the argument `finish` nothing is declared, and it must end with 0."""
import itertools
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, flaw_in_chain, main, need, note

STEPS = 3500


def scenario(pool):
    pool.found(6)
    first = pool.run(4, STEPS, 10000, program="chain", options=OFTEN)
    first.await_saved(4)
    seats, copysets = set(pool.seats()), first.copysets().values()
    for far in map(set, itertools.combinations(pool.alive, 3)):
        if len(seats - far) >= 3 and all(three & far and three - far for three in copysets):
            break
    else:
        raise Missed("no cut leaves a copy of every rank on both sides")
    pool.split_off(far)
    need("the far side to miss its majority", lambda: '"majority":false' in pool.ask_on(min(far), "status", "--json").stdout)
    time.sleep(2)
    declaration = [] if "finish" in sys.argv else ["--destroyed", ",".join(seats - far)]
    rebuilt = pool.ask_on(min(far), "rebuild", *declaration)
    note(rebuilt.stderr.strip())
    if declaration and rebuilt.returncode != 0:
        raise Missed("the rebuilding was refused")
    time.sleep(3)
    if first.code() is not None or not first.moves(10):
        raise Missed("the launcher's side does not run the job")
    for name in far:
        pool.heal(name)
    last, text = first, ""
    if first.wait(60 if declaration else 200) == 75:
        note(f"after {first.lines()} lines the launcher says:", first.said(1))
        last, text = pool.attach("1"), first.text()
        last.wait(60)
    flaw = flaw_in_chain(text + last.text(), STEPS)
    if last.code() == 0 and flaw:
        return False, f"the job ended with code 0, and its output is spliced from two executions: {flaw}"
    return last.code() == 0 or "finish" not in sys.argv, f"code {last.code()}, job {pool.job()}"


main(scenario)
