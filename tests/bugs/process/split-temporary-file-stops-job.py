#!/usr/bin/env -S python3 -B
# Bug Z2.
"""On machines with temporary folders of their own, a job must stop and name the file before a rank or its child reads one without
what the other has written. A job that only shares names with its children must find 10."""
from harness import Job, fresh, main
from split_folders import split_model, split_pool
from temporary_files import remove_what_is_left

BODY = r"""
    close(mkstemp(name));
    CASE("down") put(name, "10"), found = child("cat $F");
    CASE("up") child("seq 4 | sort -o $F"), found = total(name);
    CASE("open") { FILE *file = fopen(name, "re"); child("seq 4 > $F"), found = sum(file); }
    CASE("harmless") {
        child("true 2> $F"), found = total(name);
        child("seq 9 > $F"), access(name, R_OK), stat(name, &(struct stat){0}), put(name, "1"), found += total(name);
        child("printf 1 > $F"), found += total(name);
        FILE *file = fopen(name, "re");
        child("seq 9 > $F.new; mv $F.new $F"), found += sum(file);
        found += child("rm $F; cat $F 2> /dev/null; echo 3 > $F; cat $F; rm $F");
        put(name, "9"), found += child("test -e $F; echo 4 > $F; cat $F");
    }
    unlink(name);
"""


def test(folder):
    program, pool, problems = split_model(folder, BODY), split_pool(folder), []
    for case in ("down", "up", "open", "harmless"):
        job = Job(fresh(folder, case), "-n", 1, program, case, pool=pool)
        outcome = job.wait(), job.stdout
        remove_what_is_left(job.stderr)
        is_named = outcome == (1, "") and all(it in job.stderr for it in ("cannot read", "/var/tmp/split", "TMPDIR"))
        if not (outcome == (0, "10\n") if case == "harmless" else is_named):
            problems.append(f"{case}: {outcome}: {job.stderr[-600:]}")
    return not problems, "; ".join(problems) or "three jobs name their file, and the harmless one is right"


main(test)
