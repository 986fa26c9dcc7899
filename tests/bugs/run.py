#!/usr/bin/env -S python3 -B
"""Runs the scripts of the bugs side by side, each on four cores and in namespaces of its own. README.md has the rules."""
import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from runner import processes, schedule, scripts
from runner.results import Verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="groups such as R, bugs such as S1, or scripts such as mpi/struct-extent.py")
    parser.add_argument("--fixed", action="store_true", help="leave out the scripts that are expected to fail")
    options = parser.parse_args()
    chosen = [it for it in scripts.find() if not (options.fixed and it.is_open)
              and (not options.names or {it.bug, it.bug[0], it.name} & set(options.names))]
    if not chosen:
        parser.error("there is no script for that")
    processes.need_namespaces()
    scripts.prepare(chosen)
    results = []
    for result in schedule.run_all(chosen):
        print(result, flush=True)
        results.append(result)
    failures = [it for it in results if it.verdict == Verdict.FAILED]
    print(*failures, scripts.summary(results), sep="\n")
    return bool(failures)


sys.exit(main())
