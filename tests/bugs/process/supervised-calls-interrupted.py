#!/usr/bin/env -S python3 -B
# Bug L112.
"""No signal makes a call of a script, rank, child or command fail because it waits for a supervisor. It does end a wait for a pipe."""
from harness import Job, build, fresh, main


def test(folder):
    tool = build(fresh(folder, "tool"), "calls_amid_signals.c", "-Wl,--as-needed")
    rank = build(folder, "calls_amid_signals.c", "-DRANK")
    job = Job(fresh(folder, "run"), "-n", 1, "sh", "-c", f"{tool}; exec {rank} {tool}")
    found = job.wait(120), job.stdout
    return found == (0, "0 failed\n" * 4), f"it gave {found}"


main(test)
