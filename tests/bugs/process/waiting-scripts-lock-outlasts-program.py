#!/usr/bin/env python3
# Bug V100.
"""What keeps a waiting script's lock must let go with the program: at its exit, at its crash, and after `attach`."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, found = Pool(folder, 1, 1), []
    program = model(folder, 'put("begun", ""), await("go"); if (argc > 1) abort();')
    for index, word in enumerate(["", "crash"]):
        cwd = fresh(folder, f"run{index}")
        text = f"touch go; exec 9> lock; flock 9; {program} {word}; exec 9>&-; flock -n lock echo free"
        job = Job(cwd, "-n", 1, script(cwd, text), pool=pool)
        found.append((job.wait(), job.stdout))
    cwd = fresh(folder, "attached")
    job = Job(cwd, "-n", 1, script(cwd, f"exec 9> lock; flock 9\n{program}"), pool=pool)
    job.until("it runs", (cwd / "begun").exists)
    job.attach(pool)
    (cwd / "go").touch()
    found.append((job.wait(), subprocess.getoutput(f"flock -n {cwd}/lock echo free")))
    return found == [(0, "free\n"), (134, "free\n"), (0, "free")], f"the codes and the locks are {found}"


main(test)
