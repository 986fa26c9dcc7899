"""Runs the cases of views.c."""
import time

from harness import CannotRun, Job, build, fresh

STEPS, RECORD = 8, 1000000


def read_as_outsider(job):
    """How often the history was short at its announcement."""
    short, deadline = 0, time.time() + 60
    for step in range(1, STEPS + 1):
        while not (job.cwd / f"ready.{step}").exists():
            if time.time() > deadline or job.process.poll() is not None:
                raise CannotRun(f"step {step} was not announced: {job.last_words()}")
            time.sleep(0.0001)
        short += (job.cwd / "history").stat().st_size < step * RECORD
        (job.cwd / f"taken.{step}").touch()
    return short


def none_stale(folder, cases):
    program, wrong = build(folder, "views.c", "-pthread"), []
    for case, ways in cases.items():
        for way in ways.split():
            job = Job(fresh(folder, f"{case}-{way}"), "-n", 2, program, case, way)
            short = read_as_outsider(job) if case == "outsider-reads" else 0
            if (job.wait(), job.stdout, short) != (0, "0 stale\n", 0):
                wrong.append(f"{case} by {way}: code {job.wait(0)}, {job.stdout.strip() or job.last_words()}, {short} short")
    return not wrong, "; ".join(wrong) or "every look found what had been written"
