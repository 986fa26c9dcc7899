#!/usr/bin/env -S python3 -B
# Bug M5.
"""A scratch file that each node's first rank writes is that rank's own with `--tmp rank`. Without it the job stops before any result."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

WAYS = ["appended", "sought", "read", "linked", "sh printf x >> $FILE", "sh rm -f $FILE; printf x > $FILE", "sh printf x 1<> $FILE"]


def test(folder):
    program, found, right = build(folder, "per_node_file.c"), {}, {}
    for index, way in enumerate(WAYS):
        name = fresh(folder, f"tmp-{index + 1}") / "draft"
        plain = Job(fresh(folder, f"plain{index}"), "-n", 2, program, way, name)
        own = Job(fresh(folder, f"own{index}"), "-n", 2, program, way, name, env={"HOLDFAST_TMP": "rank"})
        found |= {(way, "plain"): outcome(plain), (way, "rank"): outcome(own)}
        right |= {(way, "plain"): "stopped", (way, "rank"): "1"}
    return compare(found, right)


main(test)
