#!/usr/bin/env python3
# Bug X9.
"""The token file lies in the job's directory, as in the tutorial. No way of running a job there may show it to the job."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    token, found = lab.token("home/run/pool.token"), []
    # Real machines have their own copy: "copy the secret there".
    pool = lab.pool(token=lab.token("home/.agents-copy.token"))[:2]
    named = {"HOLDFAST_TOKEN_FILE": str(token)}
    control = lab.run("run", *pool, "-n", 1, lab.probe, "read", "pool.token", "system", "cat pool.token", env=named)
    need("Permission denied" in control and lab.secret not in control, "the control went wrong: " + control[-300:])

    if lab.secret in lab.run("run", *pool, "-n", 1, lab.probe, "child", "cat pool.token", env=named):
        found.append("a rank's child read the launcher's token file")
    if lab.secret in lab.run("run", "--machines", 3, "--token-file", token, "-n", 1, lab.probe, "read", "pool.token"):
        found.append("so did a rank of `run --machines 3 --token-file`")
    lab.run("check", "-n", 1, lab.probe, "system", "cat pool.token > $TMPDIR/seen", "exit", 1, env=named)
    if lab.secret in (lab.tmp / "seen").read_text():
        found.append("a command under `holdfast check` read its copy")
    lab.run("use", pool[1], "--token-file", token)
    if lab.secret in lab.run("run", "--machines", 3, "-n", 1, lab.probe, "read", "pool.token"):
        found.append("a rank of a local run read the one that `holdfast use` remembers")
    return found


main(test, "no job could read the token file")
