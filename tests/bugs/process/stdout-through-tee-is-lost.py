#!/usr/bin/env python3
# Bug E45.
"""A command of `popen` prints to the stdout that it was started with, whatever its rank does with its own, also after a restore."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    FILE *tee = popen("tee log", "w");
    dup2(fileno(tee), 1);
    if (argc > 2) dup2(fileno(popen("cat", "w")), 1);
    for (put("holding", ""); access("go", F_OK); usleep(20000)) barrier();
    puts("energy 42");
    if (argc == 1) fclose(stdout), pclose(tee);
"""


def test(folder):
    program = model(folder, BODY)
    for index, rest in enumerate(["", "stays-open", "two filters > out; cat out"]):
        cwd = fresh(folder, f"run{index}")
        words = [script(cwd, f"{program} {rest}")] if ">" in rest else [program, *rest.split()]
        job = Job(cwd, "-n", 1, "--checkpoint-every", "300ms", *words)
        job.until("it holds", (cwd / "holding").exists)
        saved = len(job.events("saved"))
        job.until("it is saved", lambda job=job, saved=saved: len(job.events("saved")) > saved + 1)
        job.kill_rank(0)
        (cwd / "go").touch()
        if (job.wait(), job.stdout, (cwd / "log").read_text()) != (0, "energy 42\n", "energy 42\n"):
            return False, f"{rest!r} gives code {job.process.poll()} and {job.stdout!r}: {job.last_words()}"
    return True, "the line is printed and logged"


main(test)
