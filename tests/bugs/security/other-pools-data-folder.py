#!/usr/bin/env python3
# Bug X19. Expected to fail.
"""An agent runs on this computer. A job on another pool, such as a local one, must not read its data folder."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    data = lab.folder("home/run/data")
    lab.pool(1, token=lab.token(), data=data)
    text = lab.run("run", "-n", 1, lab.probe, "read", next(data.glob("m0/seats/*/tls/seat.key")))
    need("seat.key: " in text, "the job did not run: " + text[-300:])
    return ["a local job read the key to another pool's etcd"] * ("PRIVATE KEY" in text)


main(test, "no agent's data folder can be read", users=[os.geteuid()])
