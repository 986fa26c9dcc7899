#!/usr/bin/env python3
# Bug E1.
"""A loss ends a job under `--protect none` while it has no launcher. `attach` must make a survivor's pending writes."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import Cue, model

BODY = r"""
    if (rank) pause();
    int file = open("log", O_WRONLY | O_CREAT, 0644);
    getpid(), puts("opened"), fflush(stdout), await_end(argv[1]);
    write(file, "result\n", 7), prctl(PR_SET_NAME, "written"), pause();
"""


def test(folder):
    pool, cwd, cue = Pool(folder, 3, 1), fresh(folder, "run"), Cue()
    job = Job(cwd, "-n", 2, "--protect", "none", model(folder, BODY, "#include <sys/prctl.h>"), cue.pid, pool=pool)
    job.until("the file is open", lambda: "opened" in job.stdout)
    writer, other = job.where(0)["pid"], job.where(1)["machine"]
    job.process.kill(), job.process.wait(), cue.give()
    wait_for("the write", lambda: "written" in Path(f"/proc/{writer}/comm").read_text())
    pool.crash(other)
    wait_for("the job's end", lambda: not Path(f"/proc/{writer}").exists(), 90)
    job.attach(pool, waits=False)
    code, log = job.wait(), (cwd / "log").read_text()
    return code != 0 and log == "result\n", f"code {code} and {log!r}: {job.stderr[-300:]!r}"


main(test)
