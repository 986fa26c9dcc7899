#!/usr/bin/env -S python3 -B
# Bug L40.
"""The launcher is killed amid a command, and another program then appends to the command's file. `restart` must refuse, and change
nothing. It must not name the file that only the command has written."""
import subprocess

from harness import HOLDFAST, Job, fresh, main
from unusual_calls import compile_cases

COMMAND = "printf 1 >> own; printf 1 >> shared; touch begun; while test -e stay; do sleep 0.05; done"


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "run"), folder / "archive"
    (cwd / "hold").touch(), (cwd / "stay").touch()
    options = "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, *options, program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has appended", (cwd / "begun").exists)
    job.process.kill(), job.process.wait()
    with open(shared := cwd / "shared", "a") as file:
        file.write("x")
    (cwd / "stay").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    found = again.returncode, shared.read_text(), f"had {shared} open for writing" in again.stderr
    return found == (1, "1x", True), f"{found}: {again.stderr[-300:]}"


main(test)
