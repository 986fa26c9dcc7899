#!/usr/bin/env python3
# Bug H5.
"""One machine stops receiving packets over 1,400 bytes, as behind a wrong MTU. The job must go on or say `paused`.

    large-packets-dropped.py [poll|wait]      As root, with iproute2 and nftables.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
from pool import Failure, Pool, wait_for

HOLDFAST = Path(os.environ.get("HOLDFAST", "dist/bin/holdfast")).resolve()
DROP = ("add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
        "add rule ip cut in iifname eth0 meta length > 1400 drop")


def trial(folder, style):
    program, events, stdout = folder / "ring", folder / "events", folder / "stdout"
    subprocess.run(["mpicc.mpich", "-O2", "-o", program, Path(__file__).with_name("ring.c")], check=True)
    (folder / "job").mkdir()

    def last_saved():
        lines = events.read_text().split("\n")[:-1] if events.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == "saved" and event["rank"] == 0][-1:]

    with Pool(HOLDFAST, folder, machines=9, slots=1) as pool, open(stdout, "w") as out:
        subprocess.Popen(pool.command("run", "-n", "8", "--checkpoint-every", "3s", "--events", events, program,
                                      "1000000", style),
                         cwd=folder / "job", env=pool.env, stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.DEVNULL)
        victim = wait_for("a checkpoint", last_saved)[0]["holders"][0]
        subprocess.run(["ip", "netns", "exec", pool.space(victim), "nft", DROP], check=True)
        time.sleep(15)
        printed = stdout.stat().st_size
        time.sleep(45)
        reply = pool.ask("status", "--json")
        state = json.loads(reply.stdout)["jobs"][0]["state"] if reply.stdout and "has not caught up" not in reply.stderr else "nothing"
        went_on = stdout.stat().st_size > printed
        print(f"a minute after {victim} lost large packets, the job {'goes on' if went_on else 'stands still'} and says {state}")
        return 0 if went_on or state == "paused" else 1


try:
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(trial(Path(scratch), sys.argv[1] if len(sys.argv) > 1 else "wait"))
except (Failure, OSError, subprocess.SubprocessError) as error:
    print(f"could not run: {error}")
    sys.exit(2)
