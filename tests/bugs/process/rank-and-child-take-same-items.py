#!/usr/bin/env python3
# Bug E143.
"""A rank and its child that read one open file at the same time get each item once."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = """int items = open("items", O_RDONLY), counts[2];
    long item, own = 0, childs;
    pid_t child = (pipe(counts), fork());
    for (; read(items, &item, 8) == 8; own++)
        for (volatile int step = 0; step < 20000; step++) {}
    if (!child) write(counts[1], &own, 8), _exit(0);
    read(counts[0], &childs, 8), wait(0), printf("%ld", own + childs);
"""


def test(folder):
    ((cwd := fresh(folder, "run")) / "items").write_bytes(bytes(8 * 20000))
    job = Job(cwd, "-n", 1, model(folder, BODY))
    return (job.wait(), job.stdout) == (0, "20000"), f"code {job.process.poll()}, and {job.stdout} of 20000 items"


main(test)
