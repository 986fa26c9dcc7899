#!/usr/bin/env python3
# Bug E120.
"""What a command prints to stdout and stderr keeps its order where those lead to one place."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'char *both = "echo 1; echo 2 >&2; echo 3"; system(both), pclose(popen(both, "w"));')
    ways = ["> log.0 2>&1", ">> log.1 2>> log.1", "2>&1 | cat > log.2", "2>&1"]
    job = Job(cwd, "-n", 4, script(cwd, "case $PMI_RANK in " + " ".join(f"{rank}) {program} {way};;" for rank, way in enumerate(ways)) + " esac"))
    code, found = job.wait(), [(cwd / f"log.{rank}").read_text() for rank in range(3)] + [job.stdout]
    return (code, found) == (0, ["1\n2\n3\n" * 2] * 4), f"code {code} and {found}"


main(test)
