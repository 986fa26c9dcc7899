#!/usr/bin/env python3
# Bug L40.
"""A command that runs when a set is due would run again, so a count that it has raised before must go back. Sets must go on after it.
If it raises the count after its launcher's end, `restart` must stop, but not if it only writes to `/dev/null` then."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

RAISE, STAY = "expr $(cat count) + 1 > next; mv next count", "while test -e stay; do sleep 0.05; done"


def begin(folder, name, command, every, first_set=True):
    cwd, archive = fresh(folder, name), folder / f"{name}-archive"
    (cwd / "hold").touch(), (cwd / "stay").touch(), (cwd / "wait").touch(), (cwd / "count").write_text("0\n")
    program = compile_cases(fresh(folder, f"{name}-build"), f'-DAPPENDS="{command}"')
    # The first set is due with the first checkpoints.
    saves = "300ms" if first_set else "2s"
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", saves, "--archive", archive, "--archive-every", every, program, "command")
    if first_set:
        job.until_event("archived")
    (cwd / "hold").unlink()
    return job, archive


def restart(job, archive):
    (job.cwd / "stay").unlink(missing_ok=True), (job.cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=job.cwd, stdin=subprocess.DEVNULL, capture_output=True, timeout=60)
    return again.returncode, int((job.cwd / "count").read_text())


def spans(folder, ends):
    job, archive = begin(folder, f"spans{ends}", f"{RAISE}; {STAY}", "500ms")
    job.until("the command runs", lambda: (job.cwd / "count").read_text() == "1\n")
    sets, deadline = len(job.events("archived")), time.monotonic() + 3
    job.until("two more sets, or their time", lambda: len(job.events("archived")) >= sets + 2 or time.monotonic() > deadline)
    if ends:
        (job.cwd / "stay").unlink()
        job.until("sets go on", lambda: len(job.events("archived")) >= sets + 2)
    stop(job.process)
    return restart(job, archive)


def precedes(folder):
    """The command begins before the first set. This is the case of the argument "first"."""
    job, archive = begin(folder, "precedes", f"{RAISE}; {STAY}", "1500ms", first_set=False)
    job.until("the command runs", lambda: (job.cwd / "count").read_text() == "1\n")
    deadline = time.monotonic() + 3
    job.until("a set, or its time", lambda: job.events("archived") or time.monotonic() > deadline)
    if not job.events("archived"):
        (job.cwd / "stay").unlink()
        job.until_event("archived")
    stop(job.process)
    return restart(job, archive)


def outlives(folder, name, command):
    job, archive = begin(folder, name, f"exec 3>ready; {command}; echo done >&3", "600s")
    job.until("the command runs", (job.cwd / "ready").exists)
    job.process.kill(), job.process.wait(), (job.cwd / "stay").unlink()
    wait_for("the command has gone on", (job.cwd / "ready").read_text, 20)
    return restart(job, archive)


def test(folder):
    if "first" in sys.argv:
        return (found := precedes(folder)) == (0, 1), f"the code and the count are {found}"
    found = [spans(folder, False), spans(folder, True), outlives(folder, "late", f"{STAY}; {RAISE}"), outlives(folder, "null", f"{STAY}; true >/dev/null")]
    return found == [(0, 1), (0, 1), (1, 1), (0, 0)], f"the codes and counts are {found}"


main(test)
