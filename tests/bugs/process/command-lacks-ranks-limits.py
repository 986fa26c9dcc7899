#!/usr/bin/env python3
# Bug E43.
"""A command gets the limits that its rank's script and the program itself have set, also in a replay."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    char *show = "ulimit -Sn; ulimit -Hn; ulimit -t; ulimit -Ss";
    system(show), setrlimit(RLIMIT_CPU, &(struct rlimit){5000, 5000}), pclose(popen(show, "w"));
    put("holding", ""), await("go"), system(show);
"""


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, BODY, "#include <sys/resource.h>")
    job = Job(cwd, "-n", 1, script(cwd, f"ulimit -n 200 -t 9000; ulimit -Sn 100 -Ss 4000; {program}"))
    job.until("it holds", (cwd / "holding").exists)
    job.kill_rank(0)
    (cwd / "go").touch()
    found = (job.wait(), " ".join(job.stdout.split()))
    return found == (0, "100 200 9000 4000" + " 100 200 5000 4000" * 2), f"the code and the limits are {found}"


main(test)
