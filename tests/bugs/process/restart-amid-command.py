#!/usr/bin/env python3
# Bug L40.
"""A command that runs while a set is taken runs again, so what it has appended before must go.
One that outlives its launcher can still write, and then `restart` must not end with 0 and its appends doubled."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "printf 1 >> steps; while test -e stay; do sleep 0.05; done; printf 2 >> steps"


def begin(folder, program, name, every):
    cwd = fresh(folder, name)
    (cwd / "hold").touch(), (cwd / "stay").touch()
    archive = folder / f"{name}-archive"
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", every, program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command runs", lambda: (cwd / "steps").exists() and (cwd / "steps").read_text() == "1")
    return job, cwd, [HOLDFAST, "restart", archive]


def test(folder):
    program, quiet = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    job, cwd, restart = begin(folder, program, "spans", "500ms")
    wanted = len(job.events("archived")) + 2
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted)
    stop(job.process)
    (cwd / "stay").unlink()
    spans = subprocess.run(restart, cwd=cwd, timeout=60, **quiet).returncode, (cwd / "steps").read_text()
    job, cwd, restart = begin(folder, program, "outlives", "600s")
    job.process.kill(), job.process.wait(), (cwd / "stay").unlink()
    wait_for("the command has gone on", lambda: (cwd / "steps").read_text() == "12", 20)
    outlives = [(subprocess.run(restart + more, cwd=cwd, timeout=60, **quiet).returncode, (cwd / "steps").read_text()) for more in ([], ["--force"])]
    return (spans, outlives) == ((0, "12"), [(1, "12"), (0, "12")]), f"the codes and files are {spans} and {outlives}"


main(test)
