#!/usr/bin/env -S python3 -B
# Bug T4.
"""A replay that prints something else, or departs from its journal, gets three tries."""
from harness import build, main
from wavering import replay


def test(folder):
    program = build(folder, "wavering.c")
    for answers, ending in (("aba", (0, "a\na\n")), ("acba", (0, "a\na\n")), ("abbc", (1, "a\n"))):
        job = replay(folder, program, answers)
        if (job.wait(), job.stdout) != ending or "rank 0 is not deterministic" not in job.stderr:
            return False, f"{answers}: code {job.process.poll()}, {job.stdout!r} and {job.stderr}"
    return True, "a second or third try finishes the job, and a third difference stops it"


main(test)
