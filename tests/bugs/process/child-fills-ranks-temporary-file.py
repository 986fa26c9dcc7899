#!/usr/bin/env -S python3 -B
# Bug Z2.
"""On machines with temporary folders of their own, a child fills a file that its rank has made by `mkstemp`. Whoever reads that
must find 10, as under MPICH. That holds too if the rank, its machine or the launcher is lost while the child runs."""
from harness import Job, fresh, main
from short_models import Cue
from split_folders import split_model, split_pool
from temporary_files import remove_what_is_left

BODY = r"""
    CASE("memory") strcpy(name, "/dev/shm/splitXXXXXX");
    int descriptor = mkstemp(name);
    struct stat status;
    CASE("sorted") child("seq 4 | sort -o $F"), found = total(name);
    CASE("memory") child("seq 2 > $F; echo 7 > $F.new"), sprintf(other, "%s.new", name), found = total(name) + total(other);
    CASE("open") child("seq 4 > $F"), found = sum(fdopen(descriptor, "r"));
    CASE("size") child("printf 0123456789 > $F"), stat(name, &status), found = status.st_size;
    CASE("kept") child("seq 4 > $F"), sprintf(other, "cat %s > kept.%d", name, rank), system(other), found = total(strchr(other, '>') + 2);
    CASE("again") {
        child("echo 1 | sort -o $F"), found = total(name), child("echo 2 | sort -o $F"), found += total(name);
        child("echo 5 >> $F"), found += total(name), child("true > $F"), found += total(name);
        child("echo 3 > $F"), child("sort -o $F /dev/null"), found += total(name);
    }
    CASE("long") child("yes 0 | head -300000 > $F"), child("echo 10 >> $F"), found = total(name);
    if (strstr(argv[1], "early")) {
        sprintf(line, "seq 4 > %s; echo; exec yes", name);
        FILE *pipe = popen(line, "r");
        getc(pipe), found = strchr(argv[1], '-') ? sum(fdopen(descriptor, "r")) : total(name), pclose(pipe);
    }
    CASE("neighbour") {
        if (!rank) child("seq 4 > $F");
        strcpy(other, name), MPI_Bcast(other, sizeof other, MPI_CHAR, 0, MPI_COMM_WORLD), found = total(other), barrier();
    }
    CASE("cue") {
        close(descriptor);
        sprintf(other, "seq 4 > $F; echo; while test -e /proc/%s; do sleep 0.02; done", argv[2]);
        sprintf(line, "F=%s; %s", name, rank ? "true" : other);
        FILE *pipe = popen(line, "r");
        getc(pipe), barrier();
        if (rank) put("passed", "");
        pclose(pipe), found = rank ? 10 : total(name);
    }
    unlink(name);
"""
CASES = [(it, []) for it in ("sorted", "memory", "open", "size", "kept", "again", "long", "early", "early-open", "neighbour")]
CASES += [("again", ["--tmp", "rank"]), ("again", ["--tmp", "shared"])]


def test(folder):
    program, pool, saw = split_model(folder, BODY), split_pool(folder), {}
    for number, (case, options) in enumerate(CASES):
        job = Job(fresh(folder, f"run{number}"), *options, "-n", 2, program, case, pool=pool)
        saw[case, *options] = job, job.wait()
        remove_what_is_left(job.stderr)
    faults = {"kill": lambda job: job.kill_rank(0), "attach": lambda job: job.attach(pool),
              "crash": lambda job: pool.crash(job.where(0)["machine"])}
    for name, fault in faults.items():
        cue, cwd = Cue(), fresh(folder, name)
        job = Job(cwd, "-n", 2, "--checkpoint-every", "600s", program, "cue", cue.pid, pool=pool)
        job.until("the child's write", (cwd / "passed").exists)
        fault(job)
        cue.give()
        saw[name] = job, job.wait()
    wrong = [f"{case}: the code is {code}, after {job.stdout.split()}: {job.stderr[-400:]}"
             for case, (job, code) in saw.items() if (code, job.stdout) != (0, "10\n" * 2)]
    return not wrong, "; ".join(wrong) or f"all {len(saw)} jobs are right"


main(test)
