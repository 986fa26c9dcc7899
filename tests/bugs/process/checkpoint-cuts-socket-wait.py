#!/usr/bin/env -S python3 -B
# Bug I70.
"""A try at a checkpoint must not end a thread's wait on a socket."""
from harness import Job, build, fresh, main


def test(folder):
    program = build(folder, "waits_in_threads.c", "-pthread")
    job = Job(fresh(folder, "job"), "-n", 1, "--machines", 3, "--checkpoint-every", "500ms", program, "sockets")
    job.until("a try", lambda: "a socket" in job.stderr)
    (job.cwd / "end").touch()
    found = job.wait(), job.stdout.split()[-1]
    return found == (0, "0"), f"the code, and the bits of the waits that were cut: {found}"


main(test)
