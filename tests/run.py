#!/usr/bin/env -S python3 -B
"""Builds everything, and runs the linters and all tests from one queue. CONTRIBUTING.md says how they share the machine."""
import argparse
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from runner import ROOT, cargo, durations, processes, report, schedule, scripts
from runner.results import Result, Verdict

MAKE = ["make", "--no-print-directory", "--keep-going"]


@dataclass
class Target(schedule.Test):
    """A target of the Makefile. It has no namespaces, since it may fetch things."""

    target: str
    only_computes = True

    @property
    def name(self):
        return f"make/{self.target}"

    def share(self):
        return 1

    def run(self, cores):
        run = processes.run([*MAKE, self.target], cores)
        return Result(self, Verdict.PASSED if run.code == 0 else Verdict.FAILED, run)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="how the names of the tests begin, such as tests/system::archive, files/ or power/")
    parser.add_argument("--expected-skips", type=Path, metavar="FILE", help="fail if a test is skipped that is on no line of this file")
    parser.add_argument("--record", type=Path, nargs="+", metavar="LOG", help="only rewrite durations.tsv from the logs of whole runs")
    options = parser.parse_args()
    if options.record:
        return durations.record(options.record)
    processes.need_namespaces()
    os.environ.pop("MAKEFLAGS", None)
    build = processes.run([*MAKE, "--jobs", "--output-sync", "test-builds"], os.sched_getaffinity(0), is_shown=True)
    if build.code != 0:
        return "The build failed."
    # The kernel would write the builds' gigabytes back during the tests that are timed.
    subprocess.run(["sync", "--file-system", ROOT], check=True)
    bugs = list(scripts.find())
    scripts.prepare(bugs)
    cargo.prepare()
    tests = [Target("lint"), Target("doc-tests"), *cargo.find(), *bugs]
    chosen = [it for it in tests if it.name.startswith(tuple(options.names) or "")]
    if not chosen:
        parser.error("no test's name begins so")
    results = []
    for result in schedule.run_all(chosen):
        print(result, flush=True)
        results.append(result)
        report.remind(results)
    skips = [it for it in results if it.verdict == Verdict.SKIPPED] if options.expected_skips else []
    unexpected_skips = [it for it in skips if it.test.name not in options.expected_skips.read_text().splitlines()]
    report.show(build, results, unexpected_skips)
    return bool(unexpected_skips) or any(it.verdict == Verdict.FAILED for it in results)


sys.exit(main())
