#!/usr/bin/env python3
# Bug L17.
"""As standby-needs-power-off.py, for a `restart` on another computer. A `cancel` from there does not make that safe."""
import os
import signal
import subprocess
import sys

from desk import HOLDFAST, PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { await("end"); }'
ELSEWHERE = ["unshare", "--uts", "sh", "-c", 'hostname other && exec "$@"', "sh"]


def scenario(desk):
    pool, server, off, sets = desk.found(3), desk.root / "server", desk.root / "off", desk.root / "sets"
    server.mkdir()
    subprocess.run(["bindfs", server, desk.work], check=True)
    try:
        job = desk.start("run", pool, "-n", 1, "--archive", sets, "--archive-every", "1s", desk.build("model", SOURCE))
        job.until_archived()
        job.stop(signal.SIGKILL)
        (desk.work / "end").touch()

        def ask(verb, *words):
            command = [*ELSEWHERE, HOLDFAST, verb, pool, *words]
            return subprocess.run(command, env=desk.env, cwd=desk.work, text=True, capture_output=True, timeout=90, check=False)

        cancel, refused = ask("cancel", "1"), ask("restart", sets)
        if (cancel.returncode, refused.returncode) != (1, 1) or "old write" not in cancel.stderr or "--power-off" not in refused.stderr:
            return False, f"cancel gave {cancel.returncode}, and restart {refused.returncode}: {cancel.stderr}{refused.stderr}"
        restart = ask("restart", "--power-off", f"echo $HOLDFAST_OLD_HOST > {off}", sets)
        holds = restart.returncode == 0 and off.read_text().strip() == os.uname().nodename
        return holds, f"with the command, restart gave {restart.returncode}: {restart.stderr[:200]!r}"
    finally:
        subprocess.run(["umount", "--lazy", desk.work], check=False)


if "--apart" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--apart"])
main(scenario)
