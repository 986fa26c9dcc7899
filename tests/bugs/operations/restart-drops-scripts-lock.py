#!/usr/bin/env -S python3 -B
# Bug V100.
"""A script takes a lock, and waits for its program. `restart` must take that lock again, or name it.
With --control the script executes the program."""
import subprocess

from desk import CONTROL, PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { await("go"), say("running"), await("end"); }'


def scenario(desk):
    def is_free():
        return subprocess.run(["flock", "-n", desk.work / "guard", "true"], check=False).returncode == 0

    archive = desk.root / "archive"
    (desk.work / "run.sh").write_text(f"exec 9> guard; flock 9\n{'exec' if CONTROL else ''} {desk.build('model', SOURCE)}\n")
    job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, "sh", "run.sh")
    job.until("a set", lambda: job.events("archived"), 15)
    need("the lock", lambda: not is_free(), 1)
    job.stop()
    need("the lock's end", is_free, 10)
    (desk.work / "go").touch()
    again = desk.start("restart", archive)
    need("the restart", lambda: "running" in again.text() or "guard" in again.said(20), 15)
    return "guard" in again.said(20) or not is_free(), f"the lock is {'free' if is_free() else 'taken'}, and it said: {again.said(20)}"


main(scenario)
