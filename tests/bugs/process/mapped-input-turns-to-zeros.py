#!/usr/bin/env python3
# Bug M7.
"""A mapped input must still hold the file's bytes after MADV_DONTNEED: a job's file, and a local file after its rank has moved."""
import sys
sys.dont_write_bytecode = True
from harness import *

TABLE = bytes(range(256)) * 4096
RIGHT = "".join(f"pass {number}: {2 * sum(TABLE)}\n" for number in range(6))


def test(folder):
    program, table, wrong = build(folder, "mapped_table.c"), fresh(folder, "data") / "table.bin", []
    table.write_bytes(TABLE)
    control = stock(fresh(folder, "stock"), "-n", 2, program, table)
    if control and control.stdout != RIGHT:
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "plain"), "-n", 2, program, table)
    if job.wait() != 0 or job.stdout != RIGHT:
        wrong.append(f"a job's file, undisturbed: exit {job.wait(0)}, '{job.stdout.splitlines()[-1]}'")

    local, pool = {"HOLDFAST_LOCAL_PATHS": str(table.parent)}, Pool(folder, machines=4, slots=1)
    calm = Job(fresh(folder, "calm"), "-n", 2, program, table, env=local, pool=pool)
    if calm.wait() != 0 or calm.stdout != RIGHT:
        raise CannotRun(f"the undisturbed run with a local file printed {calm.stdout!r}")
    (hold := fresh(folder, "moved") / "hold").touch()
    job = Job(hold.parent, "-n", 2, program, table, env=local, pool=pool)
    job.until("pass 2", lambda: "pass 2" in job.stdout)
    pool.move(job, 1)
    hold.unlink()
    if job.wait() != 0 or job.stdout != RIGHT:
        wrong.append(f"a local file, right when undisturbed, after a drain: exit {job.wait(0)}, '{job.stdout.splitlines()[-1]}'")
    if wrong:
        return False, f"instead of '{RIGHT.splitlines()[-1]}': " + "; ".join(wrong)
    return True, "every pass saw the file's bytes"


main(test)
