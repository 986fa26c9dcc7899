#!/usr/bin/env -S python3 -B
# Bug V1.
"""Runs the programs of file_plans.py on stock MPICH, on Holdfast undisturbed, and through kills, moves and changes of launcher.
Each call's result, stdout and the final files must agree. A seed decides the calls and the faults, but not their timing.
"""
import argparse
import random
import shutil
from collections import Counter

from file_plans import OUTSIDE, RandomPlan
from file_runs import Run, build_programs, on_stock
from harness import Pool, fresh, main

# They show V1, V4, V5, V3 and V2. The last has no child, so no kill may stop it.
FIXED_SEEDS = [440, 660, 2772, 8966, 68337, 861]


def faults_for(plan, dice):
    # A child's lock does not outlive its rank (V67), nor a script its launcher.
    has_childs_lock = any(it.party != OUTSIDE and it.actor == "server" and "flock" in it.call for it in plan.steps)
    kills = 0 if has_childs_lock and not options.kill_all else 4
    return dice.choices(["kill", "attach", "move"], [kills, 0 if plan.has_script else 3, 1], k=3)


def test(folder):
    programs, pool, wrong, counts = build_programs(folder), Pool(folder, 3, 3), [], Counter()
    for seed in range(options.first, options.first + options.count) if options.first else FIXED_SEEDS:
        plan, dice, top = RandomPlan(seed), random.Random(seed), fresh(folder, f"seed{seed}")
        right = on_stock(top, plan, programs)
        for name, faults in ("undisturbed", ()), ("disturbed", faults_for(plan, dice)):
            run = Run(fresh(top, name), plan, programs, pool, faults, dice.choice(["100ms", "600s"]))
            counts.update([it["event"] for it in run.job.events("restored", "moved")] + ["stopped"] * (run.code != 0))
            if difference := run.difference(right):
                print(f"seed {seed}, after {run.story or 'no fault'}: {difference}", flush=True)
                wrong.append(seed)
                if options.keep:
                    shutil.copytree(top, f"{options.keep}/{top.name}", symlinks=True)
                break
        shutil.rmtree(top)
    return not wrong, f"seeds that differ from stock MPICH: {wrong or 'none'}; {dict(counts)}"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("first", type=int, nargs="?", help="the first seed [default: a few fixed ones]")
parser.add_argument("count", type=int, nargs="?", default=1)
parser.add_argument("--keep", metavar="FOLDER", help="where to leave the plans, files and output of seeds that fail")
parser.add_argument("--kill-all", action="store_true", help="also kill ranks whose children take locks")
options = parser.parse_args()
main(test)
