#!/usr/bin/env python3
# Bug O4.
"""A crash has a backtrace, its own signal, and the launcher's `ulimit -c`."""
import resource
from pathlib import Path

from lab import check, main


def scenario(lab):
    hard = resource.getrlimit(resource.RLIMIT_CORE)[1]
    resource.setrlimit(resource.RLIMIT_CORE, (0, hard))
    lab.found(slots=2)
    buggy = lab.build("buggy")
    lab.start("run", "-n", 1, "--protect", "none", buggy, "deep").ends(139, "  at recurse (buggy.c:")
    lab.start("run", "-n", 1, "--protect", "none", buggy, "smash").ends(134, "  at smash (buggy.c:")
    check(not list(lab.work.glob("core*")), "a core file that nobody has asked for")
    resource.setrlimit(resource.RLIMIT_CORE, (hard, hard))
    crashed = lab.start("run", "-n", 1, buggy, "null").ends(139, "  at advect (buggy.c:7)\n  at main (buggy.c:")
    print(crashed.said())
    if hard != 0 and Path("/proc/sys/kernel/core_pattern").read_text().startswith("core"):
        check(list(lab.work.glob("core*")) and "core file" in crashed.said(), "no core file")


main(scenario)
