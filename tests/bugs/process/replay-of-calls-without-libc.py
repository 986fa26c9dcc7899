#!/usr/bin/env -S python3 -B
# Bug R41.
"""A replay may read an unchanged file without libc. Before it so reads a changed one, or appends twice, the job must stop."""
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import HERE, Job, build, cleanups, fresh, main

# Each has the job's output, or None if it must stop.
CASES = [("read", "input", "old 0 0\n"), ("ring", "none", " 0 -38\n"), ("read", "data", None), ("read", "removed", None),
         ("stat", "data", None), ("append", "log", None), ("read", "mesh", None)]
if sys.argv[1:] == ["goes-on"]:
    CASES = [("read", "data", "old 0 0\n")]


def fault(folder, program, way, name, expected):
    cwd = fresh(folder, f"{way}-{name}")
    for file in ("input", "data", "removed", "hold"):
        (cwd / file).write_text("old")
    # The job may only read this one, since it is neither in its directory nor in a temporary folder.
    used = HERE.parents[2] / "build" / f"{folder.name}-mesh" if name == "mesh" else name
    if name == "mesh":
        used.parent.mkdir(exist_ok=True), used.write_text("old"), cleanups.append(used.unlink)
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", program, way, used)
    job.until("it holds", (cwd / "holding").exists)
    if name == "mesh":
        used.write_text("new")
    job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(), job.stdout
    is_stopped = found == (1, "") and f"{name} by a system call without libc" in job.stderr
    if (found == (0, expected) if expected else is_stopped) and (name != "log" or (cwd / name).read_text() == "raw"):
        return None
    return f"{way} {name} gave {found}: {job.last_words()}"


def test(folder):
    program = build(folder, "raw_calls.c")
    with ThreadPoolExecutor(3) as threads:
        faults = list(filter(None, threads.map(lambda case: fault(folder, program, *case), CASES)))
    return not faults, "; ".join(faults) or "each replay was right, or stopped"


main(test)
