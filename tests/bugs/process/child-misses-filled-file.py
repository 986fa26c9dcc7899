#!/usr/bin/env -S python3 -B
# Bug V306.
"""A child fills its rank's `mkstemp` file. The next one updates it, on another machine or under another name. The rank must find
the sum, or the job must stop."""
from harness import Job, fresh, main
from short_models import Cue
from split_folders import split_model, split_pool

BODY = r"""
    getpid(), close(mkstemp(name)), child("echo 4 > $F");
    CASE("renamed") sprintf(other, "%s.new", name), rename(name, other), strcpy(name, other);
    CASE("replaced") {
        sprintf(other, "%s.new", name), close(open(other, O_CREAT | O_EXCL, 0600));
        child("echo 3 > $F; echo 4 > $F.new"), rename(other, name);
    }
    CASE("lost") put("passed", ""), await_end(argv[2]);
    child("old=$(cat $F); echo $((old + 6)) > $F"), found = total(name), unlink(name);
"""


def test(folder):
    program, pool, wrong = split_model(folder, BODY), split_pool(folder), []
    for case in "renamed", "replaced", "lost":
        cue, cwd = Cue(), fresh(folder, case)
        job = Job(cwd, "-n", 1, program, case, cue.pid, pool=pool)
        if case == "lost":
            job.until("the first child's end", (cwd / "passed").exists)
            pool.crash(job.where(0)["machine"])
        cue.give()
        outcome = job.wait(), job.stdout
        if outcome != (0, "10\n") and not (outcome == (1, "") and "cannot read" in job.stderr):
            wrong.append(f"{case}: {outcome}: {job.stderr[-300:]}")
    return not wrong, "; ".join(wrong) or "no job is wrong"


main(test)
