#!/usr/bin/env python3
# Bug L4.
"""The launcher of a local pool cannot write its files for two seconds. The job must not end for that.

The error is EFBIG, by a limit on the launcher alone, whose output therefore goes to pipes."""
import sys
sys.dont_write_bytecode = True
import resource
from harness import *


def test(folder):
    program = build(folder, "writes_late.c")
    (hold := fresh(folder, "run") / "hold").touch()
    # Like Python, the launcher then ignores SIGXFSZ.
    job = subprocess.Popen([HOLDFAST, "run", "-n", "1", "--machines", "3", "--log-budget", "256M", program], cwd=hold.parent,
                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                           restore_signals=False, start_new_session=True)
    cleanups.append(lambda: stop(job))
    if job.stdout.readline() != "holding\n":
        raise CannotRun(f"the job did not start: {job.stderr.read()[-400:]}")
    limits = resource.prlimit(job.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(job.pid, resource.RLIMIT_FSIZE, (1, limits[1]))
    hold.unlink()
    time.sleep(2)
    if job.poll() is None:
        resource.prlimit(job.pid, resource.RLIMIT_FSIZE, limits)
    _, said = job.communicate(timeout=15)
    holds = job.returncode == 0 and (hold.parent / "result").read_text() == "the answer\n"
    return holds, f"exit code {job.returncode}: " + " ".join(said.splitlines()[-2:])


main(test)
