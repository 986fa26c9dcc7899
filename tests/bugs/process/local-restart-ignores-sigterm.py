#!/usr/bin/env python3
# Bug L510.
"""SIGTERM must cancel a restarted job on a local pool as it does the first run, and end its command. The next restart must then work."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "echo $$ > pid; while test -e stay; do sleep 0.05; done; printf 1 >> steps"


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    (cwd / "hold").touch(), (cwd / "stay").touch()
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), "command")
    job.until_event("archived")
    stop(job.process)
    (cwd / "hold").unlink()
    terms = dict(args=[HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, start_new_session=True)
    job.process = subprocess.Popen(**terms)
    job.until("the command runs", lambda: (cwd / "pid").exists() and (cwd / "pid").read_text())
    job.process.terminate()
    is_cancelled = b"cancelled by SIGTERM" in job.process.communicate(timeout=60)[1]
    (cwd / "stay").unlink()
    code = subprocess.run(**terms, timeout=60).returncode
    found = is_cancelled, job.process.returncode, code, (cwd / "steps").read_text()
    return found == (True, 143, 0, "1"), f"whether it was cancelled, both codes, and the file: {found}"


main(test)
