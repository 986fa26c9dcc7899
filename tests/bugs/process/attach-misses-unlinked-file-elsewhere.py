#!/usr/bin/env python3
# Bug L656.
"""`attach` must find an open file of which a command has removed one name, also on another file system than the job directory's."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool, cwd = build(folder, "moves_open_log.c"), Pool(folder, machines=3, slots=1), fresh(folder, "run")
    elsewhere = Path(tempfile.mkdtemp(prefix="hf-", dir="/dev/shm"))
    cleanups.append(lambda: shutil.rmtree(elsewhere, ignore_errors=True))
    job = Job(cwd, "-n", 1, program, "removed", elsewhere, pool=pool)
    job.until("it waits", lambda: "waiting" in job.stdout)
    job.process.kill(), job.wait(), (elsewhere / "go").touch()
    done = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses(), "1"], cwd=cwd, env=pool.env,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    return done.returncode == 0 and done.stdout.endswith("result 81\n"), f"code {done.returncode}, {done.stdout!r}, {done.stderr[-200:]!r}"


main(test)
