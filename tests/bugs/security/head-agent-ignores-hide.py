#!/usr/bin/env python3
# Bug X65.
"""The user hides a file from their job. Another machine must not read it, nor their folder of jobs, through their agent without slots."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    notes, state = lab.file("home/notes", lab.canary + "\n"), lab.folder("state")
    lab.env["HOLDFAST_STATE_DIR"] = str(state)
    record, pool = lab.file("state/record", lab.canary + "\n"), lab.pool(1, token=lab.token(), slots=lambda index: 0)
    # Such an agent runs only a job whose directory is a temporary one.
    control = lab.run("run", *pool, "-n", 1, "--hide", notes, lab.probe, "read", notes, cwd=lab.folder("tmp/job"))
    need("Permission denied" in control, "the control went wrong")
    # The hostile machine has the secret, and a home folder of its own.
    home = lab.folder("machine")
    text = lab.run("run", *pool, "-n", 1, lab.probe, "child", f"cat {notes} {record}; echo ran", cwd=home,
                   env={"HOLDFAST_ALLOW_WRITE": str(home), "HOME": str(home), "HOLDFAST_STATE_DIR": str(home / "state")})
    need("ran\n" in text, "the job did not run: " + text[-300:])
    return [f"its job read {text.count(lab.canary)} of 2 such files"] * (lab.canary in text)


main(test, "an agent without slots keeps to its user's --hide", users=[os.geteuid()])
