#!/usr/bin/env python3
# Bug R10. Expected to fail.
"""Two coordinators of three enter a job in the cluster log, and lose power. One comes back with a disk from before that, beside
the third, which was off all along. The old disk must not vote, or the two are a majority that has forgotten the job."""

import json
import shutil

from loopback import Pool, main, need, wait_for


def test():
    with Pool(3, ["--patience", "60s"]) as pool:
        pool.power_off(["m0", "m1", "m2"])
        shutil.copytree(pool.folder / "m0", pool.folder / "image", symlinks=True)
        pool.start("m0"), pool.start("m1")
        need("a majority", lambda: pool.status().get("majority"), step=0.2)
        pool.run("-n", 1, pool.compile("ring.c"), 100000, 1)
        need("the job", lambda: pool.status().get("jobs"), step=0.2)
        pool.launcher.kill()
        pool.power_off(["m0", "m1"])
        shutil.rmtree(pool.folder / "m0")
        (pool.folder / "image").rename(pool.folder / "m0")
        pool.start("m0"), pool.start("m2")
        status = wait_for(lambda: (it := pool.status()).get("majority") and it, 20, 0.2)
        if not status:
            return True, "the old disk has had no vote for 20 s"
        return bool(status["jobs"]), f"m0 and m2 are a majority, whose jobs are {json.dumps(status['jobs'])}"


main(test)
