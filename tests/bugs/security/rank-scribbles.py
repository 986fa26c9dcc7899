#!/usr/bin/env python3
# Bug X17.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""Ranks change words all over the memory that they share with their agents. That may cost their own job, and nothing else."""
import sys; sys.dont_write_bytecode = True
from lab import *

SEEDS = range(*map(int, sys.argv[1:3])) if len(sys.argv) > 1 else range(8)


def test(lab):
    pool, events = lab.pool(token=lab.token()), lab.home / "events"
    program = lab.compile("scribbles.c", lab.home / "software/scribbles")
    other = lab.start("run", *pool, "-n", 3, "--events", events, lab.probe, "await", "stop", cwd=lab.folder("home/other"))
    need(until(lambda: len(lab.events(events, "started")) == 3, 30), "the bystander did not start: " + other.text()[-300:])
    for seed in SEEDS:
        job = lab.start("run", *pool, "-n", 6, "--checkpoint-every", "200ms", "--log-budget", "16M", program, seed)
        # The damage may keep that word from coming.
        until(lambda: "scribbling" in job.text() or job.poll() is not None, 10)
        if not until(lambda: job.poll() is not None, 1):
            job.send_signal(signal.SIGINT), lab.finish(job)
        if harmed := [it for it in lab.agents if it.poll() is not None or "starts again" in it.text() or "as if restarted" in it.text()]:
            return [f"with seed {seed} an agent ended or started again: {harmed[0].text()[-400:]}"]
    (lab.home / "other/stop").touch()
    if not until(lambda: other.poll() == 0, 20) or lab.events(events, "lost") or lab.events(events, "restored"):
        return ["the other job was disturbed: " + other.text()[-300:]]
    need(any("has overwritten" in it.text() for it in lab.agents), "no agent has met any damage")
    return []


main(test, "the agents and the other job went on undisturbed", users=[os.geteuid()])
