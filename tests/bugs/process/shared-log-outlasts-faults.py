#!/usr/bin/env -S python3 -B
# Bug E42.
"""A rank and what its command has left running share a log and an input, also through `attach` and the loss of the rank."""
from harness import Job, Pool, fresh, main
from short_models import model, script

BODY = r"""char line[3] = "";
    void next(void) { read(3, line, 2), dprintf(1, "rank %s", line); }
    next();
    system("step() { until [ -e $1 ]; do sleep .02; done; read x <&3; echo tool $x; touch $1.done; };"
           "(step a; step b; step c) & touch begun; until [ -e returns ]; do sleep .02; done; echo returns");
    next(), put("a", ""), await("a.done"), next(), put("first", ""), await("go");
    next(), put("b", ""), await("b.done"), next(), put("second", ""), await("end");
    next();
"""
WANTED = "rank 1\nreturns\nrank 2\ntool 3\nrank 4\nrank 5\ntool 6\nrank 7\ntool 8\nrank 9\n"


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"seq 9 > deck; exec {model(folder, BODY)} 3< deck > log 2>&1"), pool=pool)

    def attach():
        count = len(job.events("accepted"))
        job.attach(pool)
        job.until("the job is taken over", lambda: len(job.events("accepted")) > count)

    job.until("the command runs", (cwd / "begun").exists)
    attach()
    (cwd / "returns").touch()
    job.until("both have written", (cwd / "first").exists)
    attach()
    job.kill_rank(0)
    (cwd / "go").touch()
    job.until("both have written again", (cwd / "second").exists)
    (cwd / "c").touch()
    job.until("the work has ended", lambda: (cwd / "c.done").exists() and not list(cwd.rglob("*.left")))
    attach()
    (cwd / "end").touch()
    found = job.wait(), (cwd / "log").read_text()
    return found == (0, WANTED), f"the code and the log are {found}"


main(test)
