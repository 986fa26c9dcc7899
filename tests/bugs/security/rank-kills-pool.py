#!/usr/bin/env python3
# Bug X8.
"""One job damages the memory that it shares with its agent. That may end it, and must not end the agents or another job."""
import sys; sys.dont_write_bytecode = True
from lab import *

STEP = sys.argv[1] if len(sys.argv) > 1 else "stray"  # or "shrink"


def test(lab):
    pool = lab.pool(5, token=lab.token())
    other = lab.start("run", *pool, "-n", 2, "--checkpoint-every", "1s", lab.probe, "write", "running", "x", "await", "stop",
                      cwd=lab.folder("home/other"))
    need(until((lab.home / "other/running").exists, 30), "the bystander did not start: " + other.text()[-300:])
    alive = lambda: [agent for agent in lab.agents if agent.poll() is None]
    # The control: a rank that crashes in the ordinary way ends only its own job.
    lab.run("run", *pool, "-n", 1, lab.probe, "child", "kill -SEGV $PPID")
    need(len(alive()) == 5 and other.poll() is None, "the control went wrong")

    culprit = lab.start("run", *pool, "-n", 1, "--checkpoint-every", "600s", lab.probe, STEP)
    until(lambda: culprit.poll() is not None or len(alive()) < 2, 30)
    dead = [agent for agent in lab.agents if agent.poll() is not None]
    (lab.home / "other/stop").touch()
    has_ended = until(lambda: other.poll() == 0, 10)
    if not dead:
        need(has_ended, "the bystander did not end: " + other.text()[-300:])
        return []
    why = re.search(r"panicked at (\S+)", dead[0].text())
    return [f"{len(dead)} of 5 agents died ({why[1] if why else f'signal {-dead[0].returncode}'})",
            "the other job " + ("ended" if has_ended else "is stuck: " + other.text().strip().splitlines()[-1][:150])]


main(test, "the agents and the other job outlived a rank that damaged its shared memory")
