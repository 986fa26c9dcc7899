#!/usr/bin/env python3
# Bug L40. Expected to fail.
"""What another program appends to a file while a command of the job does so too must outlive a restart.

With an argument, it may do so in a copy that `restart --force` names."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "printf 1 >> steps; while test -e stay; do sleep 0.05; done"


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "run"), folder / "archive"
    for name in ["hold", "stay", "wait", "steps"]:
        (cwd / name).touch()
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has appended", (cwd / "steps").read_text)
    with open(cwd / "steps", "a") as steps:
        steps.write("x")
    (cwd / "stay").unlink()
    job.until("it has ended", lambda: "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", *["--force"] * len(sys.argv[1:]), archive], cwd=cwd,
                           stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    code, found = again.returncode, (cwd / "steps").read_text()
    if sys.argv[1:]:
        kept = [it.read_text() for copies in cwd.glob("*.removed-*") if str(copies) in again.stderr for it in copies.rglob("steps")]
        return (code, found) == (0, "1") and "1x" in kept and f"{cwd}/steps" in again.stderr, f"code {code}, {found!r}, and copies {kept}"
    return code == 0 and sorted(found) == ["1", "x"], f"`restart` exited with {code}, and the file has {found!r}"


main(test)
