#!/usr/bin/env -S python3 -B
# Bug M5. Expected to fail.
"""A scratch file that the child of each node's first rank writes must be that rank's own, or else stop the job."""
from harness import Job, build, fresh, main
from temporary_files import outcome


def test(folder):
    words = "-n", 2, build(folder, "per_node_file.c"), "child", fresh(folder, "tmp") / "draft"
    plain, own = outcome(Job(fresh(folder, "plain"), *words)), outcome(Job(fresh(folder, "own"), "--tmp", "rank", *words))
    return plain in ("1", "stopped") and own == "1", f"the size was {plain} without an option, and {own} with --tmp rank, for 1"


main(test)
