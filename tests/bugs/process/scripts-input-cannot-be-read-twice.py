#!/usr/bin/env python3
# Bug E7.
"""Each open of a script's input has a position of its own, duplicates share one, and a long here-document can be rewound."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    for (int number = 3; number <= 5; number++) printf("%ld ", sum(fdopen(number, "r")));
    for (int pass = 0; pass < 2; pass++) printf("%ld ", sum(fopen("/dev/stdin", "r")));
    for (int pass = 0; pass < 2; pass++) printf("%ld ", sum(stdin)), rewind(stdin);
"""


def test(folder):
    program, found = model(folder, BODY), {}
    for name, stdin in (("file", "< deck"), ("here", "<<END\n$(cat deck)\nEND")):
        cwd = fresh(folder, name)
        (cwd / "deck").write_text("1\n" * 50000)
        job = Job(cwd, "-n", 1, script(cwd, f"{program} 3< deck 4< deck 5<&4 {stdin}"))
        found[name] = (job.wait(), job.stdout)
    return set(found.values()) == {(0, "50000 50000 0 50000 50000 50000 50000 ")}, f"the codes and sums are {found}"


main(test)
