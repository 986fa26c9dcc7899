#!/usr/bin/env -S python3 -B
# Bug L1.
# Needs idle cores, since its job must make up for three cuts in time.
"""Real power cuts under `--checkpoint-in-memory`, each after a rank has been restored from memory and so lacks a part of its log:
to a rank's machine and a holder, to a copyset, and to the whole pool. Stdout and the files must be those of an undisturbed run.

CUTS=30 makes that many, in as many jobs as it takes. SEED repeats the victims and the moments."""
import os
import random
import signal
from contextlib import suppress

import powercut as pc

CUTS, SEED = int(os.environ.get("CUTS", "3")), int(os.environ.get("SEED", random.randrange(1 << 32)))
RANKS, STEPS = 4, 400


def process_of(lab: pc.Lab, rank: int) -> dict:
    return [event for event in lab.events(rank=rank) if "pid" in event][-1]


def leave_a_gap(lab: pc.Lab, launcher: pc.Launcher, rank: int) -> bool:
    """False if the job has ended first."""
    def happens(kind: str, **fields: int) -> bool:
        before = len(lab.events(kind, **fields))
        pc.poll(lambda: len(lab.events(kind, **fields)) > before or launcher.wait(0) is not None, 120)
        return launcher.wait(0) is None

    if not happens("checkpointed_in_memory"):
        return False
    with suppress(ProcessLookupError):
        os.kill(process_of(lab, rank)["pid"], signal.SIGKILL)
    return happens("caught_up", rank=rank)


def choose(lab: pc.Lab, turn: int, rank: int) -> list[pc.Computer]:
    copyset = [process_of(lab, rank)["machine"], *lab.events("saved", rank=rank)[-1]["holders"]]
    return [lab.machine(name) for name in set(copyset[:2 + turn])] if turn < 2 else lab.machines


def test(lab: pc.Lab) -> tuple[bool, str]:
    dice, program = random.Random(SEED), lab.compile("scribbler.c")
    expected, stdout = lab.undisturbed("-n", RANKS, program, STEPS, "awrnc")
    lab.start_pool(5)
    made = job = 0
    while made < CUTS:
        job += 1
        lab.job = lab.folder / f"job{job}"
        lab.job.mkdir()
        launcher = lab.run("--checkpoint-in-memory", "--checkpoint-every", dice.choice(["6s", "60s"]), "-n", RANKS, program, STEPS, "awrnc")
        while made < CUTS and leave_a_gap(lab, launcher, dice.randrange(RANKS)):
            if launcher.wait(dice.random()) is None:
                victims = choose(lab, made % 3, dice.randrange(RANKS))
                lab.cut(*victims, in_mid_write=dice.random() < 0.5)
                lab.boot(*victims)
                made += 1
        code = launcher.wait(120)
        wrong = pc.differences(expected, lab.job) + ["stdout differs"] * (launcher.stdout() != stdout)
        if code != 0 or wrong:
            return False, f"with SEED={SEED}, job {job} has code {code} after {made} cuts; {wrong}: {launcher.stderr()[-600:]}"
    return True, f"{job} jobs ended with the right bytes after {made} cuts and {len(lab.events('unparked'))} deferred replays"


pc.main(test)
