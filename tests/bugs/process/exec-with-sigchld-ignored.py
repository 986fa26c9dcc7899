#!/usr/bin/env python3
# Bug E91.
"""A rank that ignores SIGCHLD and has input left can execute a tool, and ends with its code."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model


def test(folder):
    program = model(folder, 'signal(SIGCHLD, SIG_IGN), MPI_Finalize(), execlp("sh", "sh", "-c", "echo tool; exit 3", NULL);')
    (deck := folder / "deck").write_text("1\n")
    job = Job(fresh(folder, "run"), "-n", 1, program, stdin=deck.open())
    code = job.wait()
    return (code, job.stdout) == (3, "tool\n"), f"code {code} and {job.stdout!r}: {job.last_words()}"


main(test)
