#!/usr/bin/env python3
# Bug E144.
"""A program sets a limit, and executes itself again. Its commands must still get that."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BEFORE = """#include <sys/resource.h>
__attribute__((constructor)) void again(int argc, char **argv) {
    if (!getenv("AGAIN")) setrlimit(RLIMIT_CPU, &(struct rlimit){5000, 5000}), setenv("AGAIN", "1", 1), execv(argv[0], argv);
}"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, 'system("ulimit -t");', BEFORE))
    return (job.wait(), job.stdout) == (0, "5000\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
