#!/usr/bin/env python3
# Bug L17.
"""On a network file system, for which a FUSE mount stands, another computer takes over only once the old launcher's is off."""
import os
import signal
import subprocess
import sys

from desk import HOLDFAST, PRELUDE, Missed, main

SOURCE = PRELUDE + 'static void model(char **argv) { say("begun"), await("end"); }'
ELSEWHERE = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "sh"]


def scenario(desk):
    pool, server, off = desk.found(3), desk.root / "server", desk.root / "off"
    server.mkdir()
    subprocess.run(["bindfs", server, desk.work], check=True)
    try:
        job = desk.start("run", pool, "-n", 1, desk.build("model", SOURCE))
        job.until_printed("begun")
        job.stop(signal.SIGKILL)
        (desk.work / "end").touch()

        def attach(*words):
            command = [*ELSEWHERE, HOLDFAST, "attach", pool, *words]
            return subprocess.run(command, env=desk.env, cwd=desk.work, text=True, capture_output=True, timeout=90, check=False)

        refusals = [attach("--standby"), attach(), attach("--standby", "--power-off", "false")]
        if not all(it.returncode == 1 and "--power-off" in it.stderr for it in refusals):
            return False, f"without that, the codes were {[it.returncode for it in refusals]}"
        taken = attach("--standby", "--power-off", f"echo $HOLDFAST_OLD_HOST > {off}")
        if taken.returncode:
            raise Missed(taken.stderr)
        return off.read_text().strip() == os.uname().nodename, f"the command has turned {off.read_text()!r} off"
    finally:
        subprocess.run(["umount", "--lazy", desk.work], check=False)


if "--apart" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--apart"])
main(scenario)
