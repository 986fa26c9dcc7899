#!/usr/bin/env python3
# Bug S5.
"""Three machines, with three seats and all copies of some ranks, are cut off together. The user declares them destroyed, and the job then
asks for those machines. They come back unharmed, so the job must be able to go on.

With the argument `control` nobody rebuilds. With `chain` the output depends on outcomes. With `saving` the cut
most likely comes amid a checkpoint. With `five` the pool has only five machines."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, flaw_in_chain, main, need, note

STEPS, CHAIN = (1500, True) if "chain" in sys.argv else (600, False)


def scenario(pool):
    pool.found(5, slots=1)
    # The sixth joins last, so the seats stay where they are: one of the two copysets has three of them.
    if "five" not in sys.argv:
        pool.add()
        need("six machines", lambda: len(pool.machines()) == 6)
    options = ["--checkpoint-every", "20ms"] if "saving" in sys.argv else OFTEN
    job = pool.run(6, STEPS, 10000, program="chain" if CHAIN else "ticker", options=options)
    job.await_saved(6)
    seats = set(pool.seats())
    far = max(job.copysets().values(), key=lambda three: len(three & seats))
    if len(far & seats) < 3:
        raise Missed("no copyset has three seats")
    pool.split_off(far)
    need("the launcher to miss the majority", lambda: any("majority" in e["reason"] for e in job.events("paused")))
    if "control" not in sys.argv:
        rebuilt = pool.ask("rebuild", "--destroyed", ",".join(far))
        if rebuilt.returncode != 0:
            raise Missed(rebuilt.stderr)
        time.sleep(3)
        note(pool.job())
    for name in far:
        pool.heal(name)
    text, deadline = "", time.time() + 60
    while job.wait(deadline - time.time()) in (69, 75) and time.time() < deadline:
        time.sleep(1)
        text, job = text + job.text(), pool.attach("--go-back", "1")
    text += job.text()
    if job.code() == 0 and (not flaw_in_chain(text, STEPS) if CHAIN else text == expected(6, STEPS)):
        return True, "the job ended with the right bytes"
    left = sum(len(list((pool.folder / name / "parcels").iterdir())) for name in far)
    note("set aside:", sum(path.is_file() for name in far for path in (pool.folder / name / "set-aside").rglob("*")), "files")
    return False, f"{', '.join(sorted(far))} came back alive and now have {left} checkpoint files; the job is {pool.job()}"


main(scenario)
