#!/usr/bin/env python3
# Bug E140.
"""What a command has left running prints to its rank's log if that has only been renamed, and as under MPICH if it has been written anew."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("(until [ -e go.$PMI_RANK ]; do sleep .05; done; echo late) &"), puts("42");')
    text = f"{program} > $PMI_RANK; if [ $PMI_RANK = 0 ]; then echo table > 0; else mv 1 moved; fi; touch go.$PMI_RANK"
    if not (theirs := stock(other := fresh(folder, "stock"), "-n", 2, script(other, text))):
        raise CannotRun("MPICH is not installed")
    jobs = theirs, Job(cwd, "-n", 2, script(cwd, text))
    wanted, found = [(job.wait(), (job.cwd / "0").read_text(), (job.cwd / "moved").read_text(), job.stdout) for job in jobs]
    return found == wanted and found[2] == "42\nlate\n", f"the code, both logs and stdout are {found} for {wanted}"


main(test)
