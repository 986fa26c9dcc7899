#!/usr/bin/env python3
"""Runs the scripts of the bugs side by side, on four cores each. README.md has the rules."""
import argparse
import os
import queue
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
HEADER = re.compile(r"#!.*\n# Bug ([A-Z]\d+)\.( Expected to fail\.)?\n")
LANE_WIDTH, SECONDS_MAX, SECONDS_TO_CLEAN_UP = 4, 900, 30
HOLDS, SHOWS, SKIPPED = 0, 1, 77


@dataclass
class Script:
    path: Path
    bug: str
    is_open: bool

    def __str__(self):
        return f"{self.bug} {self.path.relative_to(HERE)}"


def scripts():
    for path in sorted(HERE.glob("*/*")):
        if path.suffix in (".py", ".sh") and (header := HEADER.match(path.read_text())):
            yield Script(path, header[1], is_open=bool(header[2]))


def run(script, cores):
    """The script's exit code, or None if it broke or ran out of time, and its output."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(["taskset", "-c", cores, script.path], cwd=HERE.parent.parent,
                                   stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
        try:
            code = process.wait(SECONDS_MAX)
        except subprocess.TimeoutExpired:
            code = None
            process.send_signal(signal.SIGINT)
            try:
                process.wait(SECONDS_TO_CLEAN_UP)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        text = output.read()
    # Python also exits with 1 when a script itself fails.
    return None if code == SHOWS and f'File "{HERE}' in text else code, text


def verdict(script, code):
    if code == SKIPPED:
        return "skipped"
    if script.is_open:
        return {SHOWS: "failed as expected", HOLDS: "did not show"}.get(code, "could not tell")
    return "passed" if code == HOLDS else "FAILED"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="groups such as R, bugs such as S1, or scripts such as mpi/struct-extent.py")
    parser.add_argument("--fixed", action="store_true", help="leave out the scripts that are expected to fail")
    options = parser.parse_args()
    chosen = [it for it in scripts() if not (options.fixed and it.is_open)
              and (not options.names or {it.bug, it.bug[0], str(it.path.relative_to(HERE))} & set(options.names))]
    if not chosen:
        parser.error("there is no script for that")
    os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
    os.environ.setdefault("CARGO_TARGET_DIR", str(HERE.parent.parent / "target/scenarios"))
    cores, lanes = sorted(os.sched_getaffinity(0)), queue.Queue()
    # Scripts mostly wait, so neighbouring lanes share a core.
    for start in range(0, max(1, len(cores) - LANE_WIDTH + 1), LANE_WIDTH - 1):
        lanes.put(",".join(map(str, cores[start:start + LANE_WIDTH])))

    failures = []

    def judge(script):
        lane, began = lanes.get(), time.monotonic()
        try:
            code, text = run(script, lane)
        finally:
            lanes.put(lane)
        result, lines = verdict(script, code), text.strip().splitlines() or [""]
        detail = "\n    ".join(["", *lines[-40:]]) if result == "FAILED" else " " + lines[-1][:200]
        report = f"{result}: {script} ({time.monotonic() - began:.0f} s):{detail}"
        print(report, flush=True)
        if result == "FAILED":
            failures.append(report)
        return result

    with ThreadPoolExecutor(lanes.qsize()) as workers:
        count = Counter(workers.map(judge, chosen))
    for report in failures:
        print(report)
    print(f"of the open bugs' scripts, {count['failed as expected']} failed as expected, {count['did not show']} did not show "
          f"their bug, and {count['could not tell']} could not tell")
    print(f"bugs: {count['passed']} passed, {count['FAILED']} failed, {count['skipped']} skipped")
    return count["FAILED"] > 0


sys.exit(main())
