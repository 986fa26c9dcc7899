#!/usr/bin/env -S python3 -B
# Bug V10.
"""A restored rank's child must run in the rank's working directory, though another folder has taken its old name."""
from harness import Job, build, fresh, main


def test(folder):
    cwd = fresh(folder, "job")
    job = Job(cwd, "-n", 1, "--checkpoint-every", "2s", build(folder, "renames_own_folder.c"))
    job.until("it is saved twice", lambda: len(job.events("saved")) > 1)
    (cwd / "saved").touch()
    job.until("it has renamed its folder", lambda: (cwd / "year1").exists() and (cwd / "current").exists())
    job.kill_rank(0)
    (cwd / "killed").touch()
    found = job.wait(), [it.parent.name for it in cwd.glob("*/mean")]
    return found == (0, ["year1"]), f"the exit code and the folder of the child's file were {found}"


main(test)
