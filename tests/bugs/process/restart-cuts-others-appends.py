#!/usr/bin/env python3
# Bug L85.
"""`restart` must keep the bytes that no command of the job has written, whatever follows `>>` in a command's script."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

SCRIPT = """printf 1 >> steps
test -e wait || exit 0
if false; then echo x >> branch; echo x >> absent; fi
: "so >> string " # and >> comment
printf 1 >> shared
mv old moved; printf 1 >> moved
"""


def test(folder):
    cwd = fresh(folder, "run")
    (cwd / "hold").touch(), (cwd / "wait").touch()
    (cwd / "note").write_text(SCRIPT)
    for name in "steps", "branch", "string", "comment", "shared", "old":
        (cwd / name).write_text("a")
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, '-DAPPENDS="sh note"'), "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    stop(job.process)
    for name in "branch", "absent", "string", "comment", "shared":
        with open(cwd / name, "a") as file:
            file.write("b")
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    right = {"steps": "a1", "branch": "ab", "absent": "b", "string": "ab", "comment": "ab", "shared": "a1b", "old": "a"}
    found = {name: (cwd / name).read_text() for name in [*right, "moved"] if (cwd / name).exists()}
    # The second run leaves out the append to `moved`, which the job must name.
    is_named = again.returncode == 1 and f"took out of {cwd / 'moved'}," in again.stderr
    return is_named and found == right, f"`restart` exited with {again.returncode}, and the files have {found}"


main(test)
