#!/usr/bin/env python3
"""Runs the C witness under `holdfast chaos` until each fault has come, and checks what it leaves.

Options that are not listed here go to `holdfast chaos`.
"""

import argparse
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from check import Check
from run import HERE, PATIENCE, Job


def note_excuses(folder, events):
    """Tells the checker which processes were killed on purpose, and when the job had to stand still."""
    epochs, killed, outages, begin = {}, "", "", None
    for event in events:
        if "pid" in event:
            epochs[event["rank"]] = event["epoch"]
        elif event["event"] == "injected" and event["fault"] == "kill":
            killed += f"{event['rank']} {epochs[event['rank']]}\n"
        elif event["event"] == "injected":
            begin = event["time"]
        elif event["event"] == "mended" and event["fault"] == "outage":
            outages += f"{begin} {event['time']}\n"
    (folder / "killed").write_text(killed)
    (folder / "outages").write_text(outages)


def until_faults_repeat(job):
    """Each kind comes once before any comes again."""
    count, since = 0, time.time()
    while job.launcher.poll() is None:
        faults = [event["fault"] for event in job.events() if event["event"] == "injected"]
        if len(set(faults)) < len(faults):
            return
        if len(faults) > count:
            print("injected:", *faults[count:], flush=True)
            count, since = len(faults), time.time()
        assert time.time() < since + PATIENCE, f"the job hangs after {faults}"
        time.sleep(0.3)


def free_port():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--witness", type=lambda path: Path(path).resolve(), default=HERE / "../../build/witness")
    parser.add_argument("--ranks", type=int, default=6)
    options, passed_on = parser.parse_known_args()
    os.environ.update(OMP_WAIT_POLICY="passive")
    os.environ.pop("HOLDFAST_POOL", None)
    folder, port = Path(tempfile.mkdtemp(prefix="chaos-")), free_port()
    print(f"in {folder}", flush=True)

    job = Job(folder / "c", options.ranks, options.witness, [2, 2])
    with open(job.folder / "tap", "w") as file:
        tap = subprocess.Popen([sys.executable, HERE / "tap.py", str(port)], stdout=file)
    job.launch("chaos", "--events", "events", "-n", job.ranks, "--checkpoint-every", "1s", *passed_on,
               job.program, 10**9, 2, *job.arguments, "127.0.0.1", port)  # fmt: skip
    try:
        until_faults_repeat(job)
        (job.folder / "stop").touch()
        job.finish()
    finally:
        tap.kill()
        job.launcher.kill()
    print((job.folder / "stderr").read_text(), end="", file=sys.stderr)
    note_excuses(job.folder, job.events())
    if not Check(job.folder, None if job.launcher.returncode else job.undisturbed()).report():
        sys.exit(1)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
