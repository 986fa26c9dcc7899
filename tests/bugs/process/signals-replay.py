#!/usr/bin/env -S python3 -B
# Bug C5.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A replay gets the signals of timers and of other processes where the first run did, and the launcher passes each of its own on once."""
import os
import signal

from harness import Job, build, fresh, main

RUNS = ("ticks", "1h"), ("ticks", "400ms", "threads"), ("alarms", "1h", "threads"), ("alarms", "400ms"), ("outside", "1h")


def goes_on(job, condition):
    job.until("the job's progress", lambda: job.process.poll() is not None or condition())
    return job.process.poll() is None


def send_signals(job):
    """Gives the count of handled signals that is right from then on."""
    def handled():
        return int(job.stdout.split("\n")[-2].split()[1])

    expected = handled()
    for pid, number, ranks in [(job.where(1)["pid"], signal.SIGUSR1, 1),
                               *((job.process.pid, it, 2) for it in (signal.SIGUSR1, signal.SIGALRM, signal.SIGQUIT))]:
        os.kill(pid, number)
        expected += ranks
        if not goes_on(job, lambda expected=expected: handled() >= expected):
            break
    return expected


def test(folder):
    program = build(folder, "signalled.c")
    for index, (mode, every, *words) in enumerate(RUNS):
        job = Job(fresh(folder, str(index)), "-n", 2, "--machines", 3, "--checkpoint-every", every, program, mode, *words)
        expected = None
        for rank in (1, 0):
            goal = job.stdout.count("\n") + 8
            if goes_on(job, lambda job=job, goal=goal, every=every: job.stdout.count("\n") > goal and (every == "1h" or job.events("saved"))):
                expected = mode == "outside" and send_signals(job)
            if job.process.poll() is None:
                job.kill_rank(rank)
        (job.cwd / "stop").touch()
        if job.wait() != 0 or expected and int(job.stdout.split()[-1]) != expected:
            return False, f"{mode}, {every}, {words}: {job.stdout[-30:]!r} {job.stderr[-600:]}"
    return True, "every replay has its signals at the same steps"


main(test)
