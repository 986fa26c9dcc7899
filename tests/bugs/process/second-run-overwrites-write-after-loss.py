#!/usr/bin/env -S python3 -B
# Bug V221. Expected to fail.
"""A child writes a file anew and keeps it open. Its machine falls silent, and another program then writes that file.
The file must keep the later write, whether the job goes on or stops."""
import os
import signal

from harness import Job, Pool, fresh, main
from short_models import Cue, model, running

BODY = r"""
    if (!fork()) write(creat("result", 0600), "child", 5), prctl(PR_SET_NAME, "waits"), await_end(argv[1]), _exit(0);
    wait(NULL);
"""


def test(folder):
    program, cue, result = model(folder, BODY, "#include <sys/prctl.h>"), Cue(), fresh(folder, "run") / "result"
    pool = Pool(folder, machines=3, slots=1)
    job = Job(result.parent, "-n", 1, "--checkpoint-every", "600s", program, cue.pid, pool=pool)
    job.until("the child's write", lambda: running(program, "waits"))
    machine = job.where(0)["machine"]
    os.kill(pool.agents[machine].pid, signal.SIGSTOP)
    result.write_text("later")
    pool.crash(machine)
    cue.give()
    code, text = job.wait(), result.read_text()
    return text == "later", f"the code is {code}, and the file has {text!r}"


main(test)
