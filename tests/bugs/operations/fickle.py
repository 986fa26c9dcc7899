"""Runs fickle.c into a replay that differs."""
import os
import signal
import subprocess
import sys

from rig import need

SWITCH = "import socket\nserver = socket.create_server(('10.214.255.1', 16001))\nprint()\nwhile True: server.accept()[0].close()"


def replay_otherwise(pool, way, with_receivers=False):
    """Gives the launcher, once that has exited. Later replays are like the first run again."""
    job = pool.run(3, 10**9, way, program="fickle", options=["--checkpoint-every", "1s"])
    job.await_saved(3)
    (job.directory / "unsaved").touch()
    need("steps that no checkpoint has", lambda: job.text().partition("unsaved")[2].count("\n") > 30)
    pids = [job.places()[rank][1] for rank in ((1, 0, 2) if with_receivers else (1, 0) if way == "size" else (1,))]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with subprocess.Popen(["ip", "netns", "exec", pool.hub, sys.executable, "-uc", SWITCH], stdout=subprocess.PIPE) as switch:
        switch.stdout.readline()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        job.wait(90)
        switch.kill()
    return job
