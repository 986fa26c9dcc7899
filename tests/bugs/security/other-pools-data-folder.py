#!/usr/bin/env python3
# Bug X19.
"""An agent runs on this computer. A job on another pool, such as a local one, must not read its data folder, then or afterwards."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    data, found = lab.folder("home/run/data"), []
    lab.pool(1, token=lab.token(), data=data)
    key = next(data.glob("m0/seats/*/tls/seat.key"))

    def attempt(when, **more):
        text = lab.run("run", "-n", 1, lab.probe, "read", key, "system", f"cat {key}", "child", f"cat {key}",
                       "system", "mv data moved && cat moved/m0/seats/*/tls/seat.key", **more)
        need("seat.key: " in text, "the job did not run: " + text[-300:])
        return [f"{when}, a local job read the key to another pool's etcd"] * ("PRIVATE KEY" in text)

    found += attempt("while its agent ran", env={"HOME": str(lab.folder("elsewhere"))})
    os.killpg(lab.agents[0].pid, signal.SIGKILL), lab.agents[0].wait()
    return found or attempt("after its agent had stopped")


main(test, "no agent's data folder can be read")
