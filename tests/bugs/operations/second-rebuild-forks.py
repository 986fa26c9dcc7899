#!/usr/bin/env python3
# Bug S5.
"""Every coordinator is destroyed, and truly declared so. The two other machines are cut apart. A `rebuild` on each side must not
make two pools. Once the cut heals, the same command must make one."""
import sys

sys.dont_write_bytecode = True
from rig import main, need


def scenario(pool):
    pool.found(7, slots=1, options=["--patience", "10s"])
    seats = need("five seats", lambda: len(it := pool.seats()) == 5 and it)
    sides = sorted(set(pool.alive) - set(seats))
    declaration = ["--destroyed", ",".join(seats)]

    def majority_is(what):
        return all(f'"majority":{what}' in pool.ask_on(name, "status", "--json").stdout for name in sides)

    pool.crash(*seats)
    pool.cut(sides[0])
    need("both to miss the majority", lambda: majority_is("false"))
    replies = [pool.ask_on(name, "rebuild", *declaration) for name in sides]
    if not all(it.returncode == 1 and f"no answer from {other}," in it.stderr for it, other in zip(replies, sides[::-1], strict=True)):
        return False, f"the two sides say {[it.stderr for it in replies]}"
    pool.heal(sides[0])
    need("the rebuilding", lambda: pool.ask_on(sides[0], "rebuild", *declaration).returncode == 0)
    need("both to follow it", lambda: majority_is("true"))
    return True, "each side asked for the other, and then there was one pool"


main(scenario)
