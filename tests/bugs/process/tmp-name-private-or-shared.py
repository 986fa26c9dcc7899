#!/usr/bin/env python3
# Bug M5.
"""A scratch file stays its rank's when it is renamed or removed first, a shared one stays shared, and a write that nobody can see fails the job."""
import sys
sys.dont_write_bytecode = True
from harness import *

CASES = {"renamed": (0, "3", ["final"]), "removed": (0, "3", ["draft"]), "shared": (0, "6", ["draft"]),
         "unread": (1, "0", ["draft", "draft.rank-1"])}


def test(folder):
    program = build(folder, "one_temporary_name.c")
    for case, right in CASES.items():
        scratch = fresh(folder, f"{case}-tmp")
        # Each node's first rank may read a file of its own before it writes it, too.
        job = Job(fresh(folder, case), *["--tmp", "shared"] * (case == "shared"), "-n", 2, program, case, scratch)
        found = job.wait(), "".join(job.stdout.split()[-1:]), sorted(os.listdir(scratch))
        if found != right:
            return False, f"{case}: the exit code, total and files were {found}, and not {right}: {job.last_words()}"
    return True, "each rank read what it should"


main(test)
