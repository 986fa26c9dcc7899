#!/usr/bin/env python3
# Bug Q11.
"""The archive's own mount hangs, and then a machine and the launcher are lost. That may cost sets, but the job must end."""
import os
import shutil
import signal
import subprocess
import sys
import tempfile

from desk import PRELUDE, main, need

IS_WRITABLE = "--writable" in sys.argv


def scenario(desk):
    # Every job may write in /tmp.
    exported, mount = desk.root / "exported", tempfile.mkdtemp(dir="/tmp" if IS_WRITABLE else "/run")
    exported.mkdir()
    server = subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", exported, mount])
    try:
        need("the mount", lambda: os.path.ismount(mount))
        pool, model = desk.found(4), desk.build("model", PRELUDE + 'static void model(char **argv) { await("go"); say("done"); }')
        job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", f"{mount}/run", model)
        job.until("a set", lambda: job.events("archived"), 120)
        server.send_signal(signal.SIGSTOP)
        job.stop(signal.SIGKILL)
        desk.crash(job.events("started")[0]["machine"])
        (desk.work / "go").touch()
        job = desk.start("attach", pool)
        return job.wait(20 if IS_WRITABLE else 120) == 0 and job.text() == "done\n", f"code {job.code()}: {job.said()}"
    finally:
        server.kill()
        server.wait()
        subprocess.run(["umount", "--lazy", mount], check=False)
        os.rmdir(mount)


if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK) or os.geteuid():
    sys.exit(77)
main(scenario)
