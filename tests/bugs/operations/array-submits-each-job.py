#!/usr/bin/env python3
# Bug O3.
"""Each job of an array gets its index, in its words and in its environment, and the whole of the input. Bad arrays submit nothing."""
from lab import check, main, until


def scenario(lab):
    lab.found()
    program = lab.build("own-restart-file")
    (script := lab.work / "member").write_text(f'#!/bin/sh\necho "$1 $HOLDFAST_ARRAY_INDEX"\nexec ../{program} 0\n')
    script.chmod(0o755)
    (lab.work / "input").write_text("7\n")
    indices = 0, 5, 10, 11
    for index in indices:
        (lab.work / f"m{index}").mkdir()

    def submit(array, *options):
        with open(lab.work / "input") as stdin:
            return lab.start("run", "-n", 1, "--array", array, *options, "--wdir", "m%a", script, "%a+%a", stdin=stdin)

    submit("1-2").ends(2, "--detach")
    submit("2-1", "--detach").ends(2, "rising ranges")
    submit("0,5", "--detach", "--archive", lab.folder / "archive").ends(1, "an archive of its own")
    submit("1,5", "--detach").ends(1, "index 1 was not submitted")
    check(submit("0-10:5,11", "--detach").ends().printed() == "1\n2\n3\n4\n", "the jobs' numbers are not printed")
    until("their end", lambda: lab.states() == ["finished"] * 4)
    for job, index in enumerate(indices, 1):
        printed = lab.start("logs", job).ends().printed()
        check(printed.startswith(f"{index}+{index} {index}\n") and (lab.work / f"m{index}/restart").read_text() == "10 70\n", printed)


main(scenario)
