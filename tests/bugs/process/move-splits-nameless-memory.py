#!/usr/bin/env -S python3 -B
# Bug I4.
"""Neither of two ranks may be saved while they share a semaphore or a file that has lost its name."""
import secrets
import shutil
from pathlib import Path

from harness import Job, build, cleanups, fresh, main


def test(folder):
    name = f"/shared-{secrets.token_hex(6)}"
    local = fresh(Path("/dev/shm"), name[1:])
    cleanups.append(lambda: shutil.rmtree(local))
    cleanups.append(lambda: Path("/dev/shm/sem." + name[1:]).unlink(missing_ok=True))
    program, found = build(folder, "shares_memory.c", "-pthread"), {}
    for way, path in ("semaphore", name), ("file", f"{local}{name}"):
        words = ["-n", 2, "--machines", 3, "--checkpoint-every", "1s", program, way, path]
        job = Job(fresh(folder, way), *words)
        job.until("a checkpoint", lambda job=job: job.events("saved") or job.stderr.count("may share") > 1)
        (job.cwd / "end").touch()
        found[way] = job.wait(), len(job.events("saved")), "may share" in job.stderr
    return set(found.values()) == {(0, 0, True)}, f"the code, the saves, and whether the memory is named: {found}"


main(test)
