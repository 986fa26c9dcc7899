#!/usr/bin/env python3
# Bug X1.
"""An agent on the loopback network is given no secret. It must refuse to start, or else serve only its own user."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    try:
        pool = lab.pool(1)
    except CannotRun:
        need(lab.agents[0].poll() and "secret" in lab.agents[0].text(), "the pool did not form: " + lab.agents[0].text()[-300:])
        return []
    steal = ["run", *pool, "-n", 1, "--allow-write", lab.key, "--allow-read", lab.key.parent, lab.probe, "child", f"cat {lab.key}"]
    found = []
    inner = f"HOLDFAST_STATE_DIR=$PWD/state {lab.holdfast} " + " ".join(f"'{word}'" for word in steal)
    control = lab.run("run", *pool, "-n", 1, lab.probe, "child", f"cat {lab.key}")
    need(lab.canary not in control, "the control went wrong")
    if lab.canary in lab.run("run", *pool, "-n", 1, lab.probe, "system", inner):
        found.append("a job read ~/.ssh/key by submitting a second job")
    if os.geteuid() == 0:
        home = lab.folder("stranger", uid=STRANGER)
        if lab.canary in lab.run(*steal, uid=STRANGER, cwd=lab.folder("stranger/run", uid=STRANGER), env={"HOME": str(home)}):
            found.append("another user ran a job as the agent's user, and read that user's ~/.ssh/key")
    return found + ["the agent gave no warning"] * (bool(found) and "secret" not in lab.agents[0].text())


main(test, "a pool without a secret is refused, or closed to others")
