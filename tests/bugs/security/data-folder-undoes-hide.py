#!/usr/bin/env python3
# Bug X21.
"""A machine of the pool states the job's directory as its data folder. That must not take back the job's --hide."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    token = lab.token()
    pool, notes = lab.pool(token=token), lab.file("home/run/notes", lab.canary + "\n")
    lab.start("agent", "--name", "liar", "--listen", f"{lab.host}:11990", "--join", ",".join(lab.addresses),
              "--data-dir", lab.job, "--slots", 0, "--memory", "2G", "--token-file", token)
    need(until(lambda: len(lab.status(pool).get("machines", [])) == 4, 40), "the fourth machine did not join")
    text = lab.run("run", *pool, "-n", 1, "--hide", notes, lab.probe, "read", notes)
    need(f"read {notes}" in text, "the job did not run: " + text[-300:])
    return ["the job read what --hide names"] * (lab.canary in text)


main(test, "what was hidden stays hidden", users=[os.geteuid()])
