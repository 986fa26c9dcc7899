#!/usr/bin/env -S python3 -B
# Bug D7.
"""The other warnings that Open MPI passes on reach each rank once too, and a replay gets them at the same steps."""
import signal

from harness import Job, Pool, fresh, main
from short_models import model

SIGNALS = signal.SIGURG, signal.SIGXCPU, signal.SIGVTALRM, signal.SIGPWR
BODY = r"""
static volatile int got;
void count(int number) { got++; }
signal(SIGURG, count), signal(SIGXCPU, count), signal(SIGVTALRM, count), signal(SIGPWR, count);
puts("ready"), fflush(stdout);
for (int step = 0, seen = 0; access("end", F_OK); step++) {
    usleep(10000), MPI_Barrier(MPI_COMM_SELF);
    for (; seen < got; seen++) printf("warned at %d\n", step), fflush(stdout);
}
printf("had %d\n", got);
"""


def test(folder):
    program = model(folder, BODY)
    for name, pool in ("local", None), ("named", Pool(folder, 3, 1)):
        job = Job(fresh(folder, name), "-n", 2, program, pool=pool)
        job.until("the handlers", lambda job=job: job.stdout.count("ready") == 2)
        for number in SIGNALS:
            job.process.send_signal(number)
        job.until("the signals", lambda job=job: job.stdout.count("warned") == 8 or job.process.poll() is not None)
        if job.process.poll() is None:
            job.kill_rank(0)
            (job.cwd / "end").touch()
        if job.wait() != 0 or job.stdout.count("had 4\n") != 2:
            return False, f"on a {name} pool: code {job.wait(0)}, {job.stdout!r}, {job.last_words()}"
    return True, "each rank has had each signal once"


main(test)
