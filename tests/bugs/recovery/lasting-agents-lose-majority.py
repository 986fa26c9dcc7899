#!/usr/bin/env python3
# Bug O190.
"""Three agents with --lasting run on the one computer that nobody takes away. A burst takes both spot computers. The pool must
keep its majority, and admit a newcomer. With --control each lasting agent has a computer of its own."""
import sys

sys.dont_write_bytecode = True
from loopback import Pool, main, need, wait_for

LASTING, SPOT = ["m0", "m1", "m2"], ["m3", "m4", "m5", "m6"]
COMPUTERS = [1, *((5, 6) if "--control" in sys.argv else (1, 1)), 2, 2, 3, 3, 4]


class Site(Pool):
    def start(self, name, called=None):
        self.options = ["--lasting"] * (name in LASTING)
        super().start(name, called)


def test():
    pool = Site(7)
    net = pool.address["m0"].rsplit(".", 1)[0]
    pool.address = {f"m{number}": f"{net}.{computer}:{7400 + 10 * number}" for number, computer in enumerate(COMPUTERS)}
    newcomer = pool.address.pop("m7")
    pool.contacts = ",".join(pool.address[name] for name in LASTING)
    seats = lambda: {it["name"] for it in pool.status().get("machines", []) if it["coordinator"]}
    with pool:
        wait_for(lambda: seats() >= set(LASTING), 30, 0.5)
        before = need("five seats", lambda: len(found := seats()) == 5 and found, step=0.2)
        pool.power_off(SPOT)
        pool.address["m7"] = newcomer
        pool.start("m7")
        has_joined = wait_for(lambda: "m7" in seats(), 40, 0.5)
        return has_joined, f"the seats were {sorted(before)}; {pool.ask('status').stdout}"


main(test)
