#!/usr/bin/env python3
# Bug O12.
"""`--auto-restart` works although the lost machine is the one that `--pool` has named."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = r"""
    unsigned long value;
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    __asm__ volatile("rdrand %0" : "=r"(value));
    printf("drawn %020lu\n", value), fflush(stdout), await("end");
"""


def test(folder):
    pool, cwd = Pool(folder, 4, 2), fresh(folder, "run")
    options = ["--archive", folder / "archive", "--auto-restart", "--checkpoint-every", "6s", "-n", 6]
    job = Job(cwd, f"--pool=127.0.0.1:{pool.ports['m0']}", *options, model(folder, BODY), env=pool.env)
    job.until_event("archived")
    (cwd / "go").touch()
    job.until("all have drawn", lambda: job.stdout.count("drawn") == 6)
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    pool.crash("m0")
    wait_for("the replay to fail", lambda: "as --auto-restart allows" in job.stderr)
    (cwd / "end").touch()
    return job.wait() == 0, f"code {job.process.poll()}: {job.last_words()}"


if "rdrand" not in Path("/proc/cpuinfo").read_text():
    sys.exit(77)
main(test)
