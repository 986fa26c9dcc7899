#!/usr/bin/env -S python3 -B
# Bug M47.
"""Ranks that share a temporary file get the right answer or a stop, though its path has a 0 in it or all have emptied it."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

# By the case, the file's name and its folder.
RIGHT = {("parts", "out_000", "a"): "18", ("emptied", "all", "b"): "18", ("log", "out_000", "c"): "stopped",
         ("log", "all", "tmp.aXz0"): "stopped", ("elected", "lock.0", "d"): "stopped", ("probed", "all", "e"): "stopped"}


def test(folder):
    program, found = build(folder, "node_scratch.c"), {}
    for case, name, scratch in RIGHT:
        job = Job(fresh(folder, f"run-{scratch}"), "-n", 3, program, case, fresh(folder, scratch), name)
        found[case, name, scratch] = outcome(job)
    return compare(found, RIGHT)


main(test)
