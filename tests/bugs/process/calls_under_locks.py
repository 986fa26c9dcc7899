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


def replay_promptly(folder, *cases):
    """A replay that waits in vain at a lock does so for 30 s."""
    program = build(folder, "passes_after_calls.c", "-pthread")
    for way, level, every in cases:
        job = Job(fresh(folder, f"{way}-{level}-{every}"), "-n", 2, "--machines", 3, "--checkpoint-every", every, program, way, level)
        job.until("a checkpoint and some steps", lambda: job.stdout.count("\n") >= 4 and (every == "600s" or job.events("saved", rank=1)))
        for _ in range(2):
            job.kill_rank(1)
            lines, killed_at = job.stdout.count("\n"), time.monotonic()
            wait_for("more steps", lambda: job.stdout.count("\n") >= lines + 3 or job.wait(0) is not None or time.monotonic() > killed_at + 28, 90)
            if job.stdout.count("\n") < lines + 3:
                return False, f"{way}, {level}: no step for {time.monotonic() - killed_at:.0f} s after a loss, {job.last_words()}"
        (job.cwd / "enough").touch()
        if job.wait(90) != 0 or not job.stdout.endswith("\n0 wrong\n"):
            return False, f"{way}, {level}: exit code {job.wait(0)}, {job.last_words()}"
    return True, "each went on after two losses"
