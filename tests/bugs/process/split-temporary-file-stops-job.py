#!/usr/bin/env -S python3 -B
# Bug Z2.
"""On machines with temporary folders of their own, a job must stop and name the file before a rank or its child reads one without
what the other has written. A job that only shares names with its children must find 10."""
from harness import Job, fresh, main
from split_folders import split_model, split_pool
from temporary_files import remove_what_is_left

BODY = r"""
    close(mkstemp(name)), chmod(name, argc > 2 ? 0600 : 0644);
    CASE("down") put(name, "10"), found = child("cat $F");
    CASE("up") child("seq 4 | sort -o $F"), found = total(name);
    CASE("open") { FILE *file = fopen(name, "re"); child("seq 4 > $F"), found = sum(file); }
    CASE("new") unlink(name), child("seq 4 > $F"), found = total(name);
    CASE("emptied") put(name, "5"), child("true > $F"), found = 10 + total(name);
    CASE("older") child("echo 5 > $F"), put(name, "10"), found = child("cat $F");
    CASE("appended") put(name, "4 "), found = child("echo 6 >> $F; cat $F");
    CASE("kept") child("seq 4 > $F"), rename(name, "result"), found = total("result");
    CASE("renamed") child("seq 4 > $F"), sprintf(other, "%s.b", name), rename(name, other), found = total(other);
    CASE("moved") put(name, "10"), child("mv $F result"), found = total("result");
    CASE("entered") unlink(name), mkdir(name, 0700), found = child("cd $F && echo 10");
    CASE("inside") unlink(name), mkdir(name, 0700), child("seq 4 > $F/out"), found = 9 + count();
    CASE("early") {
        sprintf(line, "seq 4 > %s; echo; exec yes", name);
        FILE *pipe = popen(line, "r");
        getc(pipe), found = total(name), pclose(pipe);
    }
    CASE("neighbour") {
        if (!rank) child("seq 4 > $F");
        MPI_Bcast(name, sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD), found = rank ? total(name) : 10, barrier();
    }
    CASE("harmless") {
        child("true 2> $F"), found = total(name);
        child("seq 9 > $F"), access(name, R_OK), stat(name, &(struct stat){0}), put(name, "1"), found += total(name);
        child("printf 1 > $F"), found += total(name);
        FILE *file = fopen(name, "re");
        child("seq 9 > $F.new; mv $F.new $F"), found += sum(file);
        found += child("rm $F; cat $F 2> /dev/null; echo 3 > $F; cat $F; rm $F");
        put(name, "9"), found += child("test -e $F; echo 4 > $F; cat $F");
    }
    CASE("childs") {
        put(name, "9"), found = child("seq 2 | sort -o $F; cat $F"), child("echo 1 >> $F"), found += child("cat $F");
        put(name, "2"), child("touch $F"), found += total(name);
        unlink(name), child("seq 9 > $F"), child("rm $F"), found += total(name) < 0;
    }
    CASE("remade") {
        unlink(name), mkdir(name, 0700), child("mktemp -p $F");
        found = child("cd $F || mkdir $F; seq 4 > $F/out; cat $F/out; rm -r $F"), rmdir(name);
    }
    CASE("scratch") {
        unlink(name), strcpy(name, "/var/tmp/split-scratch");
        if (!rank) child("echo 10 > $F");
        barrier();
        if (rank) found = total(name) + 1, put(name, "10");
        barrier(), found += rank ? total(name) : child("cat $F"), barrier();
    }
    unlink(name);
"""
ALONE, PAIR = ["-n", 1], ["-n", 2]
PLAIN = ["down", "up", "open", "new", "emptied", "older", "appended", "kept", "renamed", "moved", "entered", "inside", "early"]
DECLARED = [(case, ["--tmp", kind, *ALONE]) for case in ("down", "up") for kind in ("shared", "rank")]
STOPPED = [(case, ALONE) for case in PLAIN] + DECLARED + [("neighbour", PAIR), ("down private", ALONE)]
RIGHT = [("harmless", ALONE), ("harmless", ["--tmp", "rank", *ALONE]), ("childs", ALONE), ("remade", ALONE), ("scratch", PAIR)]
RIGHT += [("harmless private", ALONE), ("childs private", ALONE)]


def test(folder):
    program, pool, problems = split_model(folder, BODY), split_pool(folder), []
    for number, (case, options) in enumerate(STOPPED + RIGHT):
        job = Job(fresh(folder, f"run{number}"), *options, program, *case.split(), pool=pool)
        outcome = job.wait(), job.stdout
        remove_what_is_left(job.stderr)
        is_named = outcome == (1, "") and all(it in job.stderr for it in ("cannot read", "/var/tmp/split", "TMPDIR"))
        if not (outcome == (0, "10\n" * options[-1]) if (case, options) in RIGHT else is_named):
            problems.append(f"{case} {options}: {outcome}: {job.stderr[-600:]}")
    return not problems, "; ".join(problems) or f"{len(STOPPED)} jobs name their file, and {len(RIGHT)} are right"


main(test)
