#!/usr/bin/env -S python3 -B
# Bug D7.
"""SIGUSR2 and SIGABRT reach each rank once, as under Open MPI, on a local and a named pool, and through a loss."""
import signal

from harness import Job, Pool, fresh, main
from short_models import model

BODY = r"""
static volatile int got[NSIG];
void count(int number) { got[number]++; }
signal(SIGUSR2, count), signal(SIGABRT, count), puts("ready"), fflush(stdout);
while (!got[SIGUSR2] || !got[SIGABRT]) usleep(10000);
puts("warned"), fflush(stdout);
while (access("end", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_SELF);
printf("%d %d\n", got[SIGUSR2], got[SIGABRT]);
"""


def test(folder):
    program = model(folder, BODY)
    for name, pool in ("local", None), ("named", Pool(folder, 3, 1)):
        job = Job(fresh(folder, name), "-n", 2, program, pool=pool)
        job.until("the handlers", lambda job=job: job.stdout.count("ready") == 2)
        job.process.send_signal(signal.SIGUSR2)
        job.process.send_signal(signal.SIGABRT)
        job.until("the signals", lambda job=job: job.stdout.count("warned") == 2 or job.process.poll() is not None)
        if job.process.poll() is None:
            job.kill_rank(0)
            (job.cwd / "end").touch()
        if job.wait() != 0 or job.stdout.count("1 1\n") != 2:
            return False, f"on a {name} pool: code {job.wait(0)}, {job.stdout!r}, {job.last_words()}"
    return True, "each rank has had each signal once"


main(test)
