#!/usr/bin/env python3
# Bug X10.
"""As in all of deploy/, the launcher's user runs an agent with `--slots 0`. Another machine of the pool must not get that account."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    pool = lab.pool(token=lab.token(), slots=lambda index: 2 if index else 0)
    # The hostile machine has the secret and nothing else.
    uid = STRANGER if os.geteuid() == 0 else lab.uid
    home = lab.folder("machine", uid=uid)
    pool[-1] = lab.file("machine/token", lab.secret, 0o600, uid=uid)
    there = dict(uid=uid, cwd=home, env={"HOME": str(home)})
    for name in ("m1", "m2"):
        need("has left" in lab.run("drain", *pool, name, **there), "a machine did not drain")
    job = lab.start("run", *pool, "-n", 1, "--allow-write", home, "--allow-read", lab.key.parent, "--allow-write", lab.profile, lab.probe,
                    "child", f"cat {lab.key}; echo changed >> {lab.profile}", **there)
    until(lambda: job.poll() is not None, 15)
    return (["a holder of the secret read the launcher's ~/.ssh/key through the agent without slots"] * (lab.canary in job.text())
            + ["and changed ~/.profile"] * ("changed" in lab.profile.read_text()))


main(test, "an agent without slots gave nothing of its user's away")
