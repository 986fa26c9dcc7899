#!/usr/bin/env -S python3 -B
# Bug I70.
"""Neither a try at a checkpoint nor a pause may end `sendfile`, a batch of messages or a peek after a part."""
from pathlib import Path

from harness import Job, Pool, build, fresh, main


def test(folder):
    program, pool, found = build(folder, "transfers_in_threads.c", "-pthread"), Pool(folder, 3, 1), []
    for every in "500ms", "1h":
        job = Job(fresh(folder, every), "-n", 1, "--checkpoint-every", every, program, pool=pool)
        job.until("the waits", lambda job=job: "waiting" in job.stdout)
        if every == "1h":
            number, status = job.until_event("accepted")["job"], Path(f"/proc/{job.where(0)['pid']}/status")
            pool.ask("suspend", number).check_returncode()
            job.until("the pause", lambda status=status: "(stopped)" in status.read_text())
            pool.ask("resume", number).check_returncode()
        else:
            job.until("a try", lambda job=job: "a socket" in job.stderr)
        (job.cwd / "end").touch()
        found.append((job.wait(), job.stdout.split()[-1]))
    return found == [(0, "0")] * 2, f"the codes, and the bits of the transfers that were cut: {found}"


main(test)
