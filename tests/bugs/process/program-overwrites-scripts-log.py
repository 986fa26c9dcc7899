#!/usr/bin/env python3
# Bug E4.
"""A script's log gets every line of its program, of that one's child, and of a `tee` or a monitor, also through a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    for (int step = 0; step < 20; step++) {
        puts("energy"), fflush(stdout), usleep(10000);
        fputs("notice\n", stderr);
        if (step == 5) pclose(popen("echo child >&2", "r"));
        if (step == 10) put("holding", ""), await("go");
    }
"""
MONITOR = "for i in $(seq 20); do echo energy; sleep 0.03; done &"


def test(folder):
    program, found = model(folder, BODY), {}
    for name, text in (("tee", f"{program} | tee energies"), ("monitor", f"{MONITOR}\nexec {program} > /dev/null")):
        cwd = fresh(folder, name)
        job = Job(cwd, "-n", 1, script(cwd, f"exec 3>&1 > log 2>&1\n{text}"))
        job.until("it holds", (cwd / "holding").exists)
        job.kill_rank(0)
        (cwd / "go").touch()
        code, lines = job.wait(), (cwd / "log").read_text().splitlines()
        found[name] = (code, len(lines), *map(lines.count, ("energy", "notice", "child")))
    return set(found.values()) == {(0, 41, 20, 20, 1)}, f"the codes and the counts of all lines and of each kind are {found}"


main(test)
