#!/usr/bin/env python3
# Bug K230. Expected to fail.
"""One computer has six agents, and a small head has one with no slots. Under --checkpoint-in-memory the head must keep to its
memory. With --control every agent has a computer of its own."""
import re
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from loopback import HOLDFAST, Pool, main, need

HEAD, HEADS_MIB, RANKS, RANKS_MIB = "m6", 128, 6, 32
COMPUTERS = range(1, 8) if "--control" in sys.argv else [1] * 6 + [2]


class Site(Pool):
    def start(self, name, called=None):
        slots, memory = ("0", f"{HEADS_MIB}M") if name == HEAD else ("1", "2G")
        command = [HOLDFAST, "agent", "--name", name, "--listen", self.address[name], "--join", self.contacts]
        command += ["--data-dir", self.folder / name, "--slots", slots, "--memory", memory, "--log-budget", "16M"]
        self.agents[name] = subprocess.Popen(command, env=self.env, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def test():
    pool = Site(7)
    net = pool.address["m0"].rsplit(".", 1)[0]
    pool.address = {f"m{number}": f"{net}.{computer}:{7400 + 10 * number}" for number, computer in enumerate(COMPUTERS)}
    pool.contacts = ",".join(pool.address.values())
    with pool:
        pool.run("-n", RANKS, "--checkpoint-every", "4s", "--checkpoint-in-memory", pool.compile("ring.c"), 10**6, RANKS_MIB)
        need("two generations in memory", lambda: len(pool.events("checkpointed_in_memory")) >= 2, 180, 0.1)
        peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pool.agents[HEAD].pid}/status").read_text())[1]) >> 10
        return peak <= HEADS_MIB, f"the head has taken {peak} of its {HEADS_MIB} MiB"


main(test)
