#!/usr/bin/env -S python3 -B
# Bug L842.
"""The end of a job with children waits for everybody's writes to the launcher's disk. `status` must say so, and not `running`."""
import os
import signal
import subprocess

from harness import HOLDFAST, Pool, build, cleanups, fresh, main, wait_for


def test(folder):
    cwd, pool = fresh(folder, "run"), Pool(folder, machines=3, slots=1)
    (cwd / "restart.txt").write_text("1000\n")
    (cwd / "job.sh").write_text(f"{build(folder, 'resumes.c')}\n")
    slowly = ["strace", "-f", "-b", "execve", "-o", folder / "trace", "-e", "trace=syncfs", "-e", "inject=syncfs:delay_enter=30s:when=1"]
    job = subprocess.Popen([*slowly, HOLDFAST, "run", "--pool", pool.addresses(), "-n", "2", "sh", "job.sh"], cwd=cwd, env=pool.env,
                           stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    cleanups.append(lambda: job.poll() is None and os.killpg(job.pid, signal.SIGKILL))
    wait_for("a reason, or the job's end", lambda: "waits for its storage" in pool.ask("status").stdout or job.poll() is not None)
    return job.poll() is None, "the job has ended, and the pool has never said what it waited for"


main(test)
