#!/usr/bin/env python3
# Bug M12.
"""Children that leave no transcript must not run again once their rank has published anything."""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import HERE, Job, fresh, main

KINDS = "pool", "renewed", "handler", "verbose", "threads"


def run(folder, kind):
    (hold := fresh(folder, kind) / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", sys.executable, HERE / "episodes.py", kind)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(), (job.cwd / "log").read_text()
    return found != (0, "x\nx\n") and f"{kind} gave {found}: {job.last_words()}"


def test(folder):
    with ThreadPoolExecutor(2) as threads:
        faults = [it for it in threads.map(lambda kind: run(folder, kind), KINDS) if it]
    return not faults, "; ".join(faults) or "each child ran once"


main(test)
