"""What the scripts that run added_readings.c share."""
from harness import *


def replay(folder, way):
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, "--checkpoint-every", "600s", build(folder, "added_readings.c", "-pthread"), way)
    job.until("the time", lambda: "time" in job.stdout)
    (job.cwd / "late").touch()
    job.kill_rank(0)
    (job.cwd / "enough").touch()
    return job.wait() == 0 and job.stdout.count("\n") == 1, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"
