#!/usr/bin/env -S python3 -B
# Bug M5.
"""With `--tmp`, a scratch file stays its rank's when it is renamed or removed first, and a shared one stays shared. Without it the job stops."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

RIGHT = ({("renamed", "rank"): "3", ("removed", "rank"): "3", ("shared", "shared"): "6"}
         | {(case, ""): "stopped" for case in ("renamed", "removed", "shared", "unread")})


def test(folder):
    program, found = build(folder, "one_temporary_name.c"), {}
    for case, meaning in RIGHT:
        words = *["--tmp", meaning] * bool(meaning), "-n", 2, program, case, fresh(folder, f"{case}-{meaning}-tmp")
        found[case, meaning] = outcome(Job(fresh(folder, f"{case}-{meaning}"), *words))
    return compare(found, RIGHT)


main(test)
