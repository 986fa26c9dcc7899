#!/usr/bin/env -S python3 -B
# Bug C1.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A replay reads the cycle counter as the first run did, in a program and in a plug-in, from the start and from a checkpoint."""
from harness import Job, build, fresh, main

WAYS = {"start": ("1h", ["-no-pie", "-fno-pie"], []), "checkpoint": ("500ms", [], []), "threads": ("500ms", ["-O3"], ["threads"])}


def replay(folder, every, flags, words):
    library = build(folder, "counts_cycles.c", "-DLIBRARY", "-shared", "-fPIC").rename(folder / "bin" / "plugin.so")
    program = build(folder, "counts_cycles.c", *flags)
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", every, program, library, *words)
    job.until("a checkpoint", lambda: every == "1h" or job.events("saved"))
    for rank in (1, 0):
        goal = job.stdout.count("\n") + 5
        job.until("some steps", lambda goal=goal: job.stdout.count("\n") > goal or job.process.poll())
        if job.process.poll() is None:
            job.kill_rank(rank)
    (job.cwd / "stop").touch()
    return job


def test(folder):
    for name, way in WAYS.items():
        if (job := replay(fresh(folder, name), *way)).wait() != 0:
            return False, f"{name}: {job.stderr[-600:]}"
    return True, "every replay has the same counters"


main(test)
