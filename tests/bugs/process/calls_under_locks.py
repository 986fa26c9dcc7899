"""What the scripts that run calls_under_locks.c, or a program with its arguments and output, share."""
from harness import *


def replay(folder, program, way, level, every):
    job = Job(fresh(folder, f"{way}-{level}-{every}"), "-n", 2, "--machines", 3, "--checkpoint-every", every, program, way, level)
    job.until("a checkpoint", lambda: every == "600s" or job.events("saved", rank=1))
    for _ in range(2):
        lines = job.stdout.count("\n")
        wait_for("more steps", lambda: job.stdout.count("\n") >= lines + 3 or job.wait(0) is not None, 90)
        if job.wait(0) is None:
            job.kill_rank(1)
    (job.cwd / "enough").touch()
    if job.wait(90) != 0 or not job.stdout.endswith("\n0 wrong\n"):
        return f"{way}, {level}: exit code {job.wait(0)}, {job.last_words()}"


def replay_all(folder, *cases, source="calls_under_locks.c"):
    program = build(folder, source, "-fopenmp", "-pthread")
    wrong = [problem for case in cases if (problem := replay(folder, program, *case))]
    return not wrong, "; ".join(wrong) or "each outlived two losses"
