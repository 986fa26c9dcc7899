#!/usr/bin/env python3
# Bug L750.
"""What a closed filter has left running must outlive a killed launcher, also if it prints, and `attach` must wait for it."""
import sys
sys.dont_write_bytecode = True
from harness import *

# The first run is that of `system`. The work prints more than a pipe holds, and gives up once the test's folder has gone.
COMMAND = ("mkdir first 2> /dev/null || { (touch began; until test -e go; do test -e began || exit; sleep 0.05; done; "
           "seq 100000 && sleep 1 && touch done) & }")


def test(folder):
    program, pool, cwd = build(folder, "reports_by_name.c"), Pool(folder, machines=3, slots=1), fresh(folder, "run")
    job = Job(cwd, "-n", 1, program, COMMAND, "go", pool=pool)
    job.until("the filter is closed", lambda: "waiting" in job.stdout and (cwd / "began").exists())
    job.process.kill(), job.wait(), (cwd / "go").touch()
    done = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses(), "1"], cwd=cwd, env=pool.env,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    is_done = (cwd / "done").exists()
    return done.returncode == 0 and is_done, f"code {done.returncode}, the work is {'done' if is_done else 'not done'}, {done.stderr[-200:]!r}"


main(test)
