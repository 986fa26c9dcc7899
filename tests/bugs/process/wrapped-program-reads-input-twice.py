#!/usr/bin/env python3
# Bug E103.
"""What a Python wrapper's program has read of stdin before MPI_Init does not come again."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BEFORE = 'long first; __attribute__((constructor)) void begin(void) { scanf("%ld", &first); }'
WRAPPER = "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))"


def test(folder):
    (deck := folder / "deck").write_text("1\n" * 20000)
    program = model(folder, 'printf("%ld", first + sum(stdin));', BEFORE)
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", WRAPPER, program, stdin=deck.open())
    return (job.wait(), job.stdout) == (0, "20000"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
