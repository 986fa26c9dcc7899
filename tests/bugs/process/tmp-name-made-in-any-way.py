#!/usr/bin/env -S python3 -B
# Bug M5.
"""What is named by the rank on the node is the rank's own with `--tmp rank`, however it is made. Without that the job stops."""
from harness import Job, build, fresh, main
from temporary_files import compare, outcome

OWN = ["appended", "unknown", "exclusive", "probed", "folder", "processor", "variable"]
# Without an option, the second `mkdir` of a folder fails.
RIGHT = ({(way, "rank"): "6" for way in OWN} | {(way, ""): "stopped" for way in OWN if way != "folder"} | {("variable", ""): "6"}
         | {("log", "shared"): "18", ("turns", "shared"): "18", ("parts", ""): "18", ("input", ""): "3"})


def test(folder):
    program, found = build(folder, "node_scratch.c"), {}
    for way, meaning in RIGHT:
        words = *["--tmp", meaning] * bool(meaning), "-n", 3, program, way, fresh(folder, f"{way}-{meaning}-tmp")
        found[way, meaning] = outcome(Job(fresh(folder, f"{way}-{meaning}"), *words))
    return compare(found, RIGHT)


main(test)
