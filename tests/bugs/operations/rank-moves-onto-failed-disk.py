#!/usr/bin/env python3
# Bug K162.
"""A spare's disk has no blocks or inodes left. Another machine is drained. Its rank must move or stay, and must not replay."""
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import main, need, note, sh


def scenario(pool):
    pool.found(5, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    job = pool.run(5, 10**9, 20000, options=["--checkpoint-every", "1h"])
    need("output", lambda: job.lines() > 100)
    (disk := pool.folder / "m5").mkdir()
    sh("mkfs.ext4", "-q", "-m0", "-N1000", pool.folder / "image", "300M")
    sh("mount", "-o", "loop", pool.folder / "image", disk)
    pool.mounts.append(disk)
    pool.add()
    need("the spare", lambda: len(pool.machines()) == 6 and any((pool.folder / "m5").glob("staged/*/ticker")))
    if "--control" not in sys.argv:
        fill = "cp /dev/zero filler; sync -f .; seq 2000 | xargs touch"
        subprocess.run(fill, shell=True, cwd=disk, capture_output=True, check=False)
    drain = pool.ask("drain", "--timeout", "12s", "m1")
    lines = job.lines()
    need("more output", lambda: job.lines() > lines + 50)
    note(job.said(8))
    restored = [(event["rank"], event["checkpoint"]) for event in job.events("restored")]
    return not restored, f"drain gave {drain.returncode}; lost: {job.events('lost')}; (rank, checkpoint) that replayed: {restored}"


main(scenario)
