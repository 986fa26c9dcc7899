#!/usr/bin/env -S python3 -B
# Bug C30.
"""A child appends to a job's file by way of a link in /opt, and its rank is lost. The file must not get those bytes twice."""
import os
import signal
import subprocess
import sys

from harness import Job, fresh, main
from short_models import Cue, model, running

BODY = r"""
    if (!fork()) write(open("/opt/run/log", O_WRONLY | O_APPEND | O_CREAT, 0600), "x", 1), prctl(PR_SET_NAME, "waits"), await_end(argv[1]), _exit(0);
    wait(NULL);
"""
IN_OWN_MOUNTS = ["unshare", "--mount", "--propagation", "private", "sh", "-c", 'mount -t tmpfs none /opt && exec "$@"', "sh"]


def test(folder):
    program, cue, cwd = model(folder, BODY, "#include <sys/prctl.h>"), Cue(), fresh(folder, "run")
    os.symlink(cwd, "/opt/run")
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", program, cue.pid)
    job.until("the child's write", lambda: running(program, "waits"))
    os.kill(job.where(0)["pid"], signal.SIGKILL)
    cue.give()
    code, text = job.wait(), (cwd / "log").read_text()
    return text == "x" and (code == 0 or "a second time" in job.stderr), f"the code is {code}, and the file has {text!r}"


if "--inside" in sys.argv:
    main(test)
if subprocess.run([*IN_OWN_MOUNTS, "true"], check=False).returncode:
    print("SKIPPED: it needs a mount namespace")
    sys.exit(77)
os.execvp("unshare", [*IN_OWN_MOUNTS, sys.executable, "-B", __file__, "--inside"])
