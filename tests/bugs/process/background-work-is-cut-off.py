#!/usr/bin/env python3
# Bug W5.
# Needs idle cores, since it writes over a gigabyte.
"""A job must not end with 0 if a loss has cut off what a rank's child left running. Work that had ended must not run again."""
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HERE, Job, fresh, is_descendant, main, wait_for


def start(folder, name, kind, ranks=1):
    """Returns once the work runs, and rank 0 has been asked for a checkpoint since."""
    cwd = fresh(folder, name)
    (cwd / "hold").touch(), (cwd / "work").touch()
    job = Job(cwd, "-n", ranks, "--machines", 3, "--checkpoint-every", "300ms", sys.executable, HERE / "episodes.py", kind)
    job.until("the work runs", lambda: (cwd / "holding").exists() and (cwd / "ran").exists())
    saved = len(job.events("saved", rank=0))
    job.until("a checkpoint is due", lambda: "was left running (" in job.stderr or len(job.events("saved", rank=0)) > saved + 1)
    return job


def cut_off(folder, kind):
    job = start(folder, kind, kind)
    worker = Path("/proc", (job.cwd / "pid").read_text().strip())
    job.kill_rank(0)
    (job.cwd / "hold").unlink()
    code = job.wait()
    if code != 1 or "child process" not in job.last_words():
        return f"{kind} gave {code} and {(job.cwd / 'ran').read_text()!r}: {job.last_words()}"
    wait_for("the first run's end", lambda: not worker.exists())


def outliving(folder, kind):
    job = start(folder, kind, kind, ranks=2)
    job.until("rank 0 has ended", lambda: not is_descendant(job.where(0)["pid"]))
    saved = len(job.events("saved", rank=1))
    job.until("the other is saved", lambda: len(job.events("saved", rank=1)) > saved + 1)
    worker = int((job.cwd / "pid").read_text())
    agent = int(Path(f"/proc/{worker}/stat").read_text().rpartition(")")[2].split()[1])
    if not is_descendant(agent) or b"\0agent\0" not in Path(f"/proc/{agent}/cmdline").read_bytes():
        return "no agent has adopted the daemon"
    os.kill(agent, signal.SIGKILL), os.kill(worker, signal.SIGKILL)
    code = job.wait(30)
    return (code != 1 or "child process" not in job.stderr) and f"{kind} gave {code}: {job.last_words()}"


def ended(folder, kind):
    job = start(folder, "ended", kind)
    saved = len(job.events("saved", rank=0))
    (job.cwd / "work").unlink()
    job.until("checkpoints go on", lambda: len(job.events("saved", rank=0)) > saved + 1)
    job.kill_rank(0)
    (job.cwd / "hold").unlink()
    found = job.wait(), (job.cwd / "ran").read_text()
    return found != (0, "begun\nended\n") and f"work that had ended gave {found}: {job.last_words()}"


def test(folder):
    cases = (outliving, "left"), (cut_off, "background"), (cut_off, "daemon"), (ended, "daemon")
    with ThreadPoolExecutor(2) as threads:
        faults = [it for it in threads.map(lambda case: case[0](folder, case[1]), cases) if it]
    return not faults, "; ".join(faults) or "work that was cut off stopped the job, and other work ran once"


main(test)
