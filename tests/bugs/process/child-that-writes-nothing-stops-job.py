#!/usr/bin/env -S python3 -B
# Bug V240.
"""On a machine with temporary folders of its own, a rank must read back its own file after a child that has only touched it,
locked it, or appended nothing to it."""
from harness import Job, fresh, main
from split_folders import split_model, split_pool
from temporary_files import remove_what_is_left

BODY = r"""
    close(mkstemp(name));
    put(name, "10"), child(argv[1]), found = total(name);
    unlink(name);
"""
CASES = {"touch": "touch $F", "append": "true 2>> $F", "lock": "flock $F true"}


def test(folder):
    program, pool, problems = split_model(folder, BODY), split_pool(folder), []
    for case, command in CASES.items():
        job = Job(fresh(folder, case), "-n", 1, program, command, pool=pool)
        outcome = job.wait(), job.stdout
        remove_what_is_left(job.stderr)
        if outcome != (0, "10\n"):
            problems.append(f"{case}: {outcome}: {job.last_words()[:100]}")
    return not problems, "; ".join(problems) or "each rank read its own file"


main(test)
