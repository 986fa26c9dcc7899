#!/usr/bin/env -S python3 -B
# Bug L1.
"""Real power cuts at random moments, with default options: to the launcher's computer, a rank's holders, a copyset, the whole
pool, and everything. Stdout and the files, which lie on a second disk in every other job, must be those of an undisturbed run.

CUTS=200 makes that many, in as many jobs as it takes. VICTIMS=launcher,pool chooses among them. SEED repeats the moments."""
import itertools
import os
import random
import powercut as pc

CUTS, SEED = int(os.environ.get("CUTS", 6)), int(os.environ.get("SEED", random.randrange(1 << 32)))
VICTIMS = os.environ.get("VICTIMS", "launcher,holders,everything,copyset,launcher,pool").split(",")
RANKS, STEPS, CUTS_IN_A_JOB = 3, 240, 6


def choose(lab, kind, dice):
    """In a pool of three, any two machines are the holders of the ranks on the third."""
    some = dice.sample(lab.machines, {"launcher": 0, "holders": 2, "copyset": 3}.get(kind, len(lab.machines)))
    return some + [lab.desk] * (kind in ("launcher", "everything"))


def attach(lab, job, **options):
    pc.wait_for("the pool to answer", lambda: any(it["id"] == job for it in lab.status().get("jobs", [])), every=0.2)
    return lab.launch("attach", job, **options)


def test(lab):
    dice, program, kinds = random.Random(SEED), lab.compile("scribbler.c"), itertools.cycle(VICTIMS)
    expected, stdout = lab.undisturbed("-n", RANKS, program, STEPS, "awrn")
    work, second = lab.disk("work", owner=lab.desk), lab.disk("second", owner=lab.desk)
    lab.env["HOLDFAST_STATE_DIR"] = str(second.path / "state")
    lab.start_pool(3)
    made, job = [], 0
    while len(made) < CUTS:
        job += 1
        lab.job, files = work.path / f"job{job}", (work, second)[job % 2].path / f"job{job}"
        lab.job.mkdir(), files.mkdir(exist_ok=True)
        work.sync(), second.sync()
        options, saved = {"stdout": work.path / f"stdout{job}"}, len(lab.events("saved"))
        launcher = lab.run("--checkpoint-every", "1s", "--allow-write", files, "-n", RANKS, program, STEPS, "awrn", files, **options)
        lab.wait_event("saved", count=saved + RANKS)
        for _ in range(min(CUTS_IN_A_JOB, CUTS - len(made))):
            printed = len(launcher.stdout())
            if dice.random() < 0.8:  # or else the cut may strike the recovery from the last
                pc.poll(lambda: len(launcher.stdout()) > printed or launcher.wait(0) is not None, 60)
            if launcher.wait(dice.random() * 1.2) is not None:
                break
            made.append(next(kinds))
            victims = choose(lab, made[-1], dice)
            if dice.random() < 0.5:
                dice.choice([work, second]).commit_journal()
            lab.cut(*victims, in_mid_write=dice.random() < 0.5)
            lab.boot(*victims)
            if lab.desk in victims:
                launcher = attach(lab, job, **options)
        code = launcher.wait(120)
        lab.cut(lab.desk)  # what the exit code has promised must be on the disk
        lab.boot(lab.desk)
        wrong = pc.differences(expected, files) + ["stdout differs"] * (launcher.stdout() != stdout)
        wrong += ["`logs` differs"] * (lab.ask("logs", job).stdout.encode() != stdout)
        if code != 0 or wrong:
            return False, f"with SEED={SEED}, job {job} has code {code} after {made[-CUTS_IN_A_JOB:]}; {wrong}: {launcher.stderr()[-600:]}"
    return True, f"{job} jobs ended with the right bytes after {len(made)} cuts, and one more after each end"


pc.main(test)
