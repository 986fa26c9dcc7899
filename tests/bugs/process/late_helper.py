"""What the scripts that run late_helper.c share."""
from harness import *


def replay(folder, way, delay, *more):
    program = build(folder, "late_helper.c", "-pthread")
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "120s", program, way, delay, *more)
    job.until("it is ready", lambda: "ready" in job.stdout)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    holds = job.wait() == 0 and job.stdout == "ready\n0 steps back\n"
    return holds, f"after one lost rank: exit code {job.wait(0)}, stdout {job.stdout!r}, {job.last_words()}"
