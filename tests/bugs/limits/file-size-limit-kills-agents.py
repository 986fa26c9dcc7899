#!/usr/bin/env python3
# Bug Q18. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""Under `ulimit -f` of 100 GiB, a job of two ranks that writes no file kills each agent that is to run one, and then
waits for good. --control sets no limit."""
import os
import tempfile
from pathlib import Path

from rig import CONTROL, HERE, HOLDFAST, Fault, sh, verdict


def main():
    with tempfile.TemporaryDirectory(prefix="limits-") as top:
        home, temporary, work = (Path(top) / name for name in ("home", "tmp", "work"))
        for folder in (home, temporary, work):
            folder.mkdir()
        sh("ip", "link", "set", "lo", "up")
        sh(HOLDFAST.parent / "mpicc", "-O2", "-o", work / "swap", HERE / "swap.c")
        limits = ["prlimit", "--core=0", *[f"--fsize={100 << 30}"] * (not CONTROL)]
        run = sh(*limits, "timeout", 40, HOLDFAST, "run", "-n", 2, "./swap", 1, 1, cwd=work, check=False,
                 env={"PATH": os.environ["PATH"], "HOME": home, "TMPDIR": temporary})
        if run.returncode == 124 and "is lost" in run.stderr:
            raise Fault("no end in 40 s: " + " | ".join(run.stderr.splitlines()[1:4]))
        assert run.stdout == "step 0\n" or "limit" in run.stderr, run.stderr


if __name__ == "__main__":
    verdict(main)
