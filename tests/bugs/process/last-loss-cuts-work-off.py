#!/usr/bin/env python3
# Bug W5.
"""A machine is lost with an exited rank's background work, just before the last rank ends. The job must not end with 0."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = r"""
    if (!rank) pclose(popen("setsid sh -c 'echo $$ > new; mv new pid; exec sleep 60' > /dev/null 2>&1 &", "r"));
    MPI_Finalize();
    if (rank) await("go"), puts("soon"), fflush(stdout), usleep(500000);
    return 0;
"""


def test(folder):
    pool, cwd = Pool(folder, 3, 1), fresh(folder, "run")
    job = Job(cwd, "-n", 2, model(folder, BODY), pool=pool)
    job.until("rank 0 has ended", lambda: (cwd / "pid").exists() and not is_descendant(job.where(0)["pid"]))
    (cwd / "go").touch()
    job.until("the last rank is about to end", lambda: job.stdout)
    job.process.send_signal(signal.SIGSTOP)
    pool.crash(job.where(0)["machine"]), os.kill(int((cwd / "pid").read_text()), signal.SIGKILL)
    is_in_time = is_descendant(job.where(1)["pid"])
    job.process.send_signal(signal.SIGCONT)
    if not is_in_time:
        sys.exit(77)
    return job.wait() not in (0, None) and "child process" in job.stderr, f"code {job.process.poll()}: {job.last_words()}"


main(test)
