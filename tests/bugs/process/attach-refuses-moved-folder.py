#!/usr/bin/env python3
# Bug M473.
"""A rank's working directory is moved out of the job's directory, and another takes its name. `attach` must name it and refuse,
and go on once it is back."""
import subprocess

from harness import HOLDFAST, Job, Pool, build, fresh, main


def test(folder):
    program, pool, cwd = build(folder, "kernel_state.c", "-pthread"), Pool(folder, machines=3, slots=1), fresh(folder, "run")
    job = Job(cwd, "-n", 1, program, "renaming-unseen", pool=pool)
    job.until("the rank has entered its folder", lambda: "entered" in job.stdout)
    (cwd / "a").rename(folder / "away"), (cwd / "a").mkdir(), (cwd / "go").touch()
    job.until("it waits", lambda: "waiting" in job.stdout)
    job.process.kill(), job.wait(), (cwd / "go").unlink()

    def attach():
        return subprocess.run([HOLDFAST, "attach", "--pool", pool.addresses()], cwd=cwd, env=pool.env, stdin=subprocess.DEVNULL,
                              capture_output=True, text=True, timeout=60, check=False)

    for refused in attach(), attach():
        if refused.returncode != 1 or f"{cwd}/a is not" not in refused.stderr or any((cwd / "a").iterdir()):
            return False, f"`attach` did not refuse: code {refused.returncode}, {refused.stderr}"
    (folder / "away").rename(cwd / "b")
    done = attach()
    return done.returncode == 0 and done.stdout.endswith("result 1\n"), f"code {done.returncode}, stdout {done.stdout!r}"


main(test)
