#!/usr/bin/env python3
# Bug L13.
"""`attach` fetches the output of a job that has ended, into a disk that fills up. It must not exit with 0."""
import sys
import time

sys.dont_write_bytecode = True
from rig import expected, main, need


def scenario(pool):
    pool.found(3)
    pool.run(2, 2000, 0, "pad=100", options=["--detach"]).wait(20)
    need("the job to end", lambda: pool.job()[0] == "finished")
    time.sleep(1)
    pool.tmpfs(pool.folder / "small", "64k")
    with open(pool.folder / "small/out", "w") as out:
        code = pool.attach("1", stdout=out).wait(10)
    has, whole = (pool.folder / "small/out").stat().st_size, len(expected(2, 2000, pad=100))
    return code != 0, f"`attach` has code {code}, having written {has} bytes of {whole}"


main(scenario)
