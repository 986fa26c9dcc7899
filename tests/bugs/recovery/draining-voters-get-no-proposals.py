#!/usr/bin/env python3
# Bug H4.
"""Two of three coordinators drain while the third, which stays, has no touch with etcd's majority.

The two still have a majority. So the job must go on, or say why it does not. With `--control` nothing drains.
"""

import signal
import sys
import time
from pathlib import Path

from loopback import NoVerdict, Pool, descendants, main, need, send, wait_for

RANKS, STEPS, SILENCE = 3, 2500, 45


def test():
    with Pool(3) as pool:
        pool.run("-n", RANKS, "--checkpoint-every", "2s", pool.compile("ring.c"), STEPS, 1)
        need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        is_etcd = lambda pid: Path(f"/proc/{pid}/comm").read_text().strip() == "etcd"
        etcd = list(filter(is_etcd, descendants(pool.agents["m2"].pid)))
        if not etcd:
            raise NoVerdict("m2 runs no etcd")
        send(etcd, signal.SIGSTOP)
        time.sleep(5)
        if "--control" not in sys.argv:
            send([pool.agents[name].pid for name in ("m0", "m1")], signal.SIGTERM)
        printed, since = pool.stdout(), time.time()
        while not wait_for(lambda: pool.launcher.poll() is not None, 1, 0.1):
            states = [job["state"] for job in pool.status().get("jobs", [])]
            if pool.pause() and states == ["paused"] and time.time() - since > 15:
                return True, f"the job stands still, and says why: {pool.pause()}"
            if pool.stdout() != printed:
                printed, since = pool.stdout(), time.time()
            elif time.time() - since > SILENCE:
                return False, f"nothing was printed for {SILENCE} s; status says {states}, and the launcher {pool.pause() or 'running'}"
        return pool.launcher.returncode == 0, f"the job ended with code {pool.launcher.returncode}"


main(test)
