#!/usr/bin/env python3
# Bug E46.
"""A tool that a rank executes after `MPI_Finalize` has the rank's input and redirections, and its script then goes on."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    program = model(folder, 'MPI_Finalize(), execlp("sh", "sh", "-c", "sort -r; exit 3", NULL);')
    (deck := folder / "bin/deck").write_text("1\n2\n")
    cases = [(f"{program} < {deck} > log\necho $?; cat log", 0, "3 2 1"), (f"cat {deck} | {program} | cat", 0, "2 1"), (None, 3, "2 1")]
    for index, (text, code, printed) in enumerate(cases):
        cwd = fresh(folder, f"run{index}")
        job = Job(cwd, "-n", 1, script(cwd, text) if text else program, stdin=deck.open())
        if (job.wait(), job.stdout.split()) != (code, printed.split()):
            return False, f"{text!r} gives code {job.process.poll()} and {job.stdout!r}: {job.last_words()}"
    return True, "the tool has its streams"


main(test)
