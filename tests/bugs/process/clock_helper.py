"""What the scripts that run clock_helper.c share."""
from harness import Job, build, fresh


def replays(folder, ways):
    """The ended jobs, for each way on the time of day and on the monotonic clock."""
    program, options = build(folder, "clock_helper.c", "-pthread"), ("-n", 2, "--machines", 3, "--checkpoint-every", "1h")
    jobs = {(way, clock): Job(fresh(folder, f"{way}-{clock}"), *options, program, way, clock) for way in ways for clock in (0, 1)}
    for job in jobs.values():
        job.until("it has printed a time", lambda job=job: "\n" in job.stdout)
        job.kill_rank(1)
        (job.cwd / "enough").touch()
    return {name: (job.wait(), job.stdout.splitlines()[-1], job.last_words()) for name, job in jobs.items()}
