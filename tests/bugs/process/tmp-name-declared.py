#!/usr/bin/env -S python3 -B
# Bug M47.
"""With `--tmp`, nothing is guessed from a name or from how it is made: ranks share all temporary files, or none. Without it a common log stops."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

RIGHT = {("shared", "log"): "18", ("shared", "elected"): "1", ("shared", "probed"): "9", ("shared", "unknown"): "9",
         ("rank", "appended"): "6", ("rank", "elected"): "3", ("rank", "exclusive"): "6", ("rank", "folder"): "6"}


def test(folder):
    program, found = build(folder, "node_scratch.c"), {}
    for meaning, way in RIGHT:
        words = [fresh(folder, f"{meaning}-{way}-tmp")] + ["scratch.0"] * (way != "folder")
        found[meaning, way] = outcome(Job(fresh(folder, f"{meaning}-{way}"), "--tmp", meaning, "-n", 3, program, way, *words))
    undeclared = dict.fromkeys(("log", "turns"), "stopped")
    for way in undeclared:
        found[way] = outcome(Job(fresh(folder, way), "-n", 3, program, way, fresh(folder, f"{way}-tmp")))
    return compare(found, RIGHT | undeclared)


main(test)
