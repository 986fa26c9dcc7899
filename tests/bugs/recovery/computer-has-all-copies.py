#!/usr/bin/env python3
# Bug Y1.
"""Three computers have five, two and two agents, as when Slurm packs them. Every rank must be saved on all three,
and the job must go on with the right output when the large computer is destroyed."""
import subprocess
import sys

sys.dont_write_bytecode = True
from loopback import HOLDFAST, Pool, main, need

COMPUTER = {f"m{number}": computer for number, computer in enumerate([1, 1, 1, 1, 1, 2, 2, 3, 3])}
RANKS = len(COMPUTER)


def test():
    pool = Pool(RANKS)
    net = pool.address["m0"].rsplit(".", 1)[0]
    pool.address = {name: f"{net}.{COMPUTER[name]}:{7400 + 10 * number}" for number, name in enumerate(COMPUTER)}
    pool.contacts = ",".join(pool.address.values())
    with pool:
        program = pool.compile("ring.c")
        pool.run("-n", RANKS, "--checkpoint-every", "2s", program, 10**6, 0)
        saved = need("every rank to be saved", lambda: pool.saved(RANKS), 120, 0.1)
        for rank, place in pool.places().items():
            copyset = [place["machine"], *saved[rank]["holders"]]
            if {COMPUTER[name] for name in copyset} != {1, 2, 3}:
                return False, f"rank {rank} is saved on {copyset}"
        seats = lambda: [COMPUTER[it["name"]] for it in pool.status().get("machines", []) if it["coordinator"]]
        need("the seats to spread", lambda: len(found := seats()) == 5 and found.count(1) <= 2, 120, 0.2)
        pool.power_off([name for name, computer in COMPUTER.items() if computer == 1])
        need("five restores", lambda: len({it["rank"] for it in pool.events("restored")}) >= 5, 120, 0.1)
        lines = pool.stdout().count("\n") + 2
        need("more output", lambda: pool.stdout().count("\n") >= lines, 120, 0.1)
        calm = [HOLDFAST, "run", "-n", str(RANKS), "--machines", "1", program, str(20 * lines), "0"]
        expected = subprocess.run(calm, cwd=pool.work, env=pool.env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
        return pool.stdout().startswith(expected.stdout), f"after the loss it has printed {pool.stdout()[-100:]!r}"


main(test)
