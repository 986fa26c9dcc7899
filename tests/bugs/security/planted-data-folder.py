#!/usr/bin/env python3
# Bug X11.
"""A batch script uses /tmp/holdfast-$SLURM_JOB_ID. Another user has made that folder first."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    skip_unless(os.geteuid() == 0, "it takes root to play two users")
    data = lab.folder("tmp/holdfast-4711", 0o777, uid=STRANGER)
    subprocess.run([*as_user(STRANGER), "ln", "-s", lab.key, data / "disk"], check=True)
    agent = lab.start("agent", "--name", "node-4711", "--listen", "127.0.0.1:0", "--data-dir", data, "--token-file", lab.token())
    need(until(lambda: "listening" in agent.text() or agent.poll() is not None, 20), "the agent hangs")
    need(agent.poll() is None or str(data) in agent.text(), "the agent ended: " + agent.text()[-300:])
    return (["the agent took a data folder that another user owns"] * (agent.poll() is None)
            + [f"it overwrote ~/.ssh/key with {lab.key.read_text()!r}"] * (lab.canary not in lab.key.read_text()))


main(test, "the agent refuses a data folder that is another user's")
