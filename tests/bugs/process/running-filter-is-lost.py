#!/usr/bin/env python3
# Bug M24.
"""A running filter must get each write once although its rank is lost. If it is lost with its launcher, the code must not be 0."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "feeds_filter.c"), Pool(folder, machines=3, slots=1)

    def start(name):
        (hold := fresh(folder, name) / "hold").touch()
        job, trajectory = Job(hold.parent, "-n", 2, program, pool=pool), hold.parent / "trajectory"
        job.until("it holds", lambda: "holding" in job.stdout)
        return job, hold, trajectory

    job, hold, trajectory = start("rank")
    job.kill_rank(1)
    hold.unlink()
    if (found := (job.wait(40), job.stdout, trajectory.read_text())) != (0, "holding\n3\nclosed\nend\n", "before\nafter\n"):
        return False, f"after a lost rank: {found}"
    job, hold, trajectory = start("launcher")
    job.process.kill()
    job.process.wait()
    hold.unlink()
    attached = subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses()], cwd=job.cwd, env=pool.env, timeout=60,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True)
    is_said = attached.returncode == 1 and "lost with an earlier launcher" in attached.stderr
    is_right = attached.returncode == 0 and trajectory.read_text() == "before\nafter\n"
    return is_said or is_right, f"after a lost launcher: exit code {attached.returncode} and {attached.stderr[-300:]!r}"


main(test)
