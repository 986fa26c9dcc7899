#!/usr/bin/env python3
# Bug W2.
"""`restart` splices no two runs of a program that never prints the same twice, but with --unchecked its archive is still of use."""
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HOLDFAST, Job, build, fresh, main


def restart(job, *words):
    command = [HOLDFAST, "restart", *words]
    return subprocess.run(command, cwd=job.cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)


def test(folder):
    program, archive = build(folder, "prints_cycles.c"), folder / "archive"
    options = ["--machines", 3, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "1s"]
    job = Job(fresh(folder, "run"), "-n", 3, *options, program)
    job.until("a second set", lambda: len(job.events("archived")) > 1)
    job.process.send_signal(signal.SIGINT)
    job.wait()
    (job.cwd / "stop").touch()
    ended = restart(job, archive)
    if "rank 0 is not deterministic" not in ended.stderr:
        # That is right only if nothing lay between its checkpoint and the set.
        step, last, _ = ended.stdout.split()[:3]
        before = job.stdout.splitlines()[int(step) - 1].split()[2]
        return ended.returncode == 0 and last == before, f"exit code {ended.returncode}; it had printed {before}, and goes on from {last}"
    ended = restart(job, "--unchecked", archive)
    steps = [int(step) for step in (job.cwd / "steps").read_text().split()]
    is_whole = bool(steps) and steps == list(range(len(steps)))
    return ended.returncode == 0 and is_whole, f"exit code {ended.returncode} after {len(steps)} steps: {ended.stderr[-300:]!r}"


main(test)
