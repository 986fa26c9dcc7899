#!/usr/bin/env -S python3 -B
# Bug Z2. Expected to fail.
"""On machines with temporary folders of their own, ranks and their children pass files both ways. Each rank must find 10.
Where a file cannot be passed, the job may stop and name it. No copy may stay on a machine once its rank has removed the file."""
from pathlib import Path

from harness import Job, fresh, main
from split_folders import split_model, split_pool
from temporary_files import remove_what_is_left

BODY = r"""
    CASE("down") close(mkstemp(name)), put(name, "3"), found = child("cat $F"), put(name, "7"), found += child("cat $F");
    CASE("up") close(mkstemp(name)), child("seq 4 | sort -o $F"), found = total(name);
    CASE("open") { FILE *file = fdopen(mkostemp(name, O_CLOEXEC), "r"); child("seq 4 > $F"), found = sum(file); }
    CASE("inherited") { FILE *file = fdopen(mkstemp(name), "r"); child("seq 4 > $F"), found = sum(file); }
    CASE("appended") close(mkstemp(name)), put(name, "1 "), child("echo 2 >> $F"), child("echo 7 >> $F"), found = total(name);
    CASE("removed") close(mkstemp(name)), found = child("test -e $F && echo 10"), unlink(name), found += child("test ! -e $F");
    CASE("common") {
        if (!rank) close(mkstemp(name)), put(name, "10");
        MPI_Bcast(name, sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD), found = child("cat $F"), barrier();
    }
    CASE("folder") {
        mkdtemp(name), put(in("a"), "1 "), put(in("run"), "#!/bin/sh\necho 6"), chmod(other, 0700);
        child("cd $F && mkdir sub && cat a* > draft && ./run >> draft && mv draft sub/out && rm a");
        found = total(in("sub/out")) + count() + (access(in("a"), F_OK) != 0);
        unlink(in("sub/out")), rmdir(in("sub")), unlink(in("run")), found += rmdir(name);
    }
    CASE("scratch") {
        strcpy(name, "/var/tmp/common"), mkdir(name, 0700), barrier();
        child(rank ? "echo 1 > $F/own" : "echo 10 > $F/own"), barrier(), found = child("cat $F/own") * (rank ? 10 : 1), barrier();
        child("rm $F/own"), barrier(), rmdir(name);
    }
    CASE("own") strcpy(name, "/var/tmp/own"), found = child("seq 4 > $F; cat $F; rm $F") + !access(name, F_OK);
    CASE("new") strcpy(name, "/var/tmp/new"), child("seq 4 > $F.part; mv $F.part $F"), found = total(name);
    CASE("early") {
        close(mkstemp(name)), sprintf(line, "seq 4 > %s; echo; exec yes", name);
        FILE *pipe = popen(line, "r");
        getc(pipe), found = total(name), pclose(pipe);
    }
    CASE("large") close(mkstemp(name)), put(name, "10"), truncate(name, 17 << 20), found = child("head -c 2 $F");
    unlink(name);
"""
RIGHT = ["down", "up", "open", "inherited", "appended", "removed", "common", "folder", "scratch", "own"]
CASES = [(it, [], False) for it in RIGHT] + [(it, ["--tmp", "rank"], False) for it in ("folder", "new")]
NAMED = [(it, [], True) for it in ("new", "early", "large")]


def test(folder):
    program, pool, problems = split_model(folder, "int mkostemp(char *, int);" + BODY), split_pool(folder), []
    for number, (case, options, may_stop) in enumerate(CASES + NAMED):
        job = Job(fresh(folder, f"run{number}"), *options, "-n", 3, program, case, pool=pool)
        code = job.wait()
        remove_what_is_left(job.stderr)
        is_named = may_stop and (code, job.stdout) == (1, "") and "has done to /var/tmp/" in job.stderr
        if (code, job.stdout) != (0, "10\n" * 3) and not is_named:
            problems.append(f"{case} {options}: the code is {code}, after {job.stdout.split()}: {job.stderr[-600:]}")
        if case in ("down", "up", "folder"):
            problems += [f"{case} leaves {it}" for agent in pool.agents.values() for it in Path(f"/proc/{agent.pid}/root/var/tmp").glob("split*")]
    return not problems, "; ".join(problems) or f"all {len(CASES + NAMED)} jobs are right, or name their file"


main(test)
