#!/usr/bin/env -S python3 -B
# Bug M5.
"""What is named by the rank on the node is the rank's own with `--tmp rank`, however it is made. Without that the job stops."""
from harness import CannotRun, Job, build, fresh, main, stock
from temporary_files import compare, outcome

OWN = ["appended", "unknown", "exclusive", "probed", "folder", "processor", "variable"]
# Without an option, the second `mkdir` of a folder fails.
RIGHT = ({(way, "rank"): "6" for way in OWN} | {(way, ""): "stopped" for way in OWN if way != "folder"} | {("variable", ""): "6"}
         | {("log", "shared"): "18", ("turns", "shared"): "18", ("parts", ""): "18", ("input", ""): "3"})


def test(folder):
    program, found = build(folder, "node_scratch.c"), {}
    for (way, meaning), right in RIGHT.items():
        label = f"{way}-{meaning}"
        control = right != "stopped" and stock(fresh(folder, f"{label}-stock"), "-n", 3, program, way, fresh(folder, f"{label}-stock-tmp"))
        if control and control.stdout != f"{right}\n":
            raise CannotRun(f"{way}: stock MPICH printed {control.stdout!r}")
        words = *["--tmp", meaning] * bool(meaning), "-n", 3, program, way, (scratch := fresh(folder, f"{label}-tmp"))
        found[way, meaning] = outcome(job := Job(fresh(folder, label), *words))
        if way == "folder" and (any(scratch.iterdir()) or "have left" in job.stderr):
            return False, "the ranks' folders were left behind"
    plain = Job(fresh(folder, "plain"), "-n", 3, program, "folder", fresh(folder, "plain-tmp"))
    if (plain.wait(), plain.stdout) != (0, "6\n") and (not plain.wait() or plain.stdout):
        return False, f"folder without an option: exit code {plain.wait(0)} and {plain.stdout.strip()}"
    return compare(found, RIGHT)


main(test)
