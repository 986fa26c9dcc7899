#!/usr/bin/env python3
# Bug E10. Expected to fail.
"""The job's disk is full for a while. That must cost a command only time."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("echo begun >&2; touch begun; echo 42 > result");')
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", cwd], check=True)
    cleanups.append(lambda: subprocess.run(["umount", "--lazy", cwd], check=False))
    (cwd / "filler").write_bytes(bytes(1 << 20))
    job = Job(cwd, "-n", 1, program)
    job.until("the command or a pause", lambda: (cwd / "begun").exists() or job.events("paused"))
    time.sleep(2)
    (cwd / "filler").unlink()
    code, result = job.wait(), (cwd / "result").read_text()
    return (code, result) == (0, "42\n"), f"exit code {code}, and the file has {result!r}"


if "inside" not in sys.argv:
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        sys.exit(77)
    os.execvp("unshare", ["unshare", "--mount", sys.executable, __file__, "inside"])


main(test)
