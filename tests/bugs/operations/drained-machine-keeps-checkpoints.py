#!/usr/bin/env python3
# Bug J14. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""Machines are drained in turn, switched off as soon as `drain` returns, and started again. After the job's end no disk may have its environment."""
import subprocess

from lab import main, until


def scenario(lab):
    lab.found(4, slots=2)
    events, mark = lab.folder / "events", "a-value-in-the-jobs-environment"
    events.touch()
    job = lab.start("run", "-n", 6, "--checkpoint-every", "1s", "--events", events, "--env", f"MARK={mark}", lab.build("ticker"), 200, 0, "gate")
    agents = list(lab.agents)
    for turn in range(8):
        saves = events.read_text().count('"saved"')
        until("checkpoints", lambda saves=saves: events.read_text().count('"saved"') >= saves + 12)
        lab.start("drain", f"m{turn % 4}").ends()
        agents[turn].kill()
        lab.agent(turn % 4, slots=2)
        agents.append(lab.agents[-1])
        until("four machines", lambda: len(lab.status().get("machines", [])) == 4)
    (lab.work / "gate").touch()
    job.ends()
    search = ["grep", "-rlD", "skip", mark, *lab.folder.glob("m?")]
    until("the disks to forget the job", lambda: not subprocess.run(search, capture_output=True, check=False).stdout, 20)


main(scenario)
