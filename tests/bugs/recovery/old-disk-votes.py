#!/usr/bin/env python3
# Bug R10.
"""Two coordinators of three enter a job in the cluster log, and lose power. One comes back with a disk from before that, beside
the third, which was off all along. The old disk must not vote, or the two are a majority that has forgotten the job.
Once all are back, the pool must go on by itself, with the job."""

import json
import shutil

from loopback import Pool, main, need, wait_for


def has_all(history, pool):
    return all(address.encode() in history for address in pool.address.values())


def test():
    with Pool(3, ["--patience", "60s"]) as pool:
        histories = [pool.folder / name / "history" for name in pool.address]
        need("the log on every disk", lambda: all(it.exists() and has_all(it.read_bytes(), pool) for it in histories))
        pool.power_off(["m0", "m1", "m2"])
        shutil.copytree(pool.folder / "m0", pool.folder / "image", symlinks=True)
        pool.start("m0"), pool.start("m1")
        need("the two to wait", lambda: "await m2;" in pool.ask("status").stderr, step=0.2)
        pool.ask("rebuild", "--destroyed", "m2")
        need("a majority", lambda: pool.status().get("majority"), step=0.2)
        pool.run("-n", 1, pool.compile("ring.c"), 100000, 1)
        need("the job", lambda: pool.status().get("jobs"), step=0.2)
        pool.launcher.kill()
        pool.power_off(["m0", "m1"])
        shutil.rmtree(pool.folder / "m0")
        (pool.folder / "image").rename(pool.folder / "m0")
        pool.start("m0"), pool.start("m2")
        status = wait_for(lambda: (it := pool.status()).get("majority") and it, 20, 0.2)
        if status:
            return False, f"m0 and m2 are a majority, whose jobs are {json.dumps(status['jobs'])}"
        said = pool.ask("status").stderr
        if "await m1;" not in said:
            return False, f"the pool does not say whom it awaits: {said}"
        # That copy is written late, so only etcd's own log may have the job.
        shutil.copy(pool.folder / "m2" / "history", pool.folder / "m1" / "history")
        pool.start("m1")
        status = wait_for(lambda: (it := pool.status()).get("majority") and it, 60, 0.2)
        return bool(status and status["jobs"]), f"with all three back, the pool is {pool.status()}"


main(test)
