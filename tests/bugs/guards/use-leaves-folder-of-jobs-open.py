#!/usr/bin/env python3
# Bug J13. Expected to fail.
"""`holdfast use` makes the folder of jobs under a umask of 002. In the control a job has made that folder first."""
import subprocess

from lab import CONTROL, STRANGER, USER, main, need


def test(lab):
    pool, env = lab.pool(), {"HOLDFAST_STATE_DIR": str(lab.home / "state")}
    if CONTROL:
        lab.run("run", *pool, "-n", 1, lab.probe, env=env, umask=0o002)
    lab.run("use", *pool[1:], env=env, umask=0o002)
    need((lab.home / "state/pool.json").exists(), "no pool was remembered")
    colleague = ["setpriv", f"--reuid={STRANGER}", f"--regid={USER}", "--clear-groups"]
    may = lambda *words: subprocess.run([*colleague, *words], check=False, stderr=subprocess.DEVNULL).returncode == 0
    return (["a member of the user's group made a file in the folder of jobs"] * may("touch", lab.home / "state/marker")
            + ["that member may write pool.json"] * may("test", "-w", lab.home / "state/pool.json"))


main(test, "the folder of jobs was closed")
