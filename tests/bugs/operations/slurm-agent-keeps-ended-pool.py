#!/usr/bin/env python3
# Bug O20.
"""A pool is ended, and a new one is founded on the same login node. An agent of deploy/slurm/agent.sbatch, on a node that has served
the first, must join the new one (P124, P16). --control empties that node's TMPDIR between the two. It has a network of its own.
With "early", the first pool does not answer until its agent has begun; with "late", the second.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from desk import CONTROL, HOLDFAST, main, need, within

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rn" if os.geteuid() else "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-",
                          sys.executable, *sys.argv, "--inside"])


def scenario(desk):
    def submit(number):
        node.mkdir(exist_ok=True)
        env = {**desk.env, "PATH": f"{HOLDFAST.parent}:{desk.env['PATH']}", "TMPDIR": str(node), "HOLDFAST_POOL": desk.pool,
               "SLURM_JOB_ID": str(number), "SLURMD_NODENAME": "node", "SLURM_CPUS_ON_NODE": "1"}
        with open(desk.root / "node.log", "w") as log:
            desk.agents["node"] = subprocess.Popen(["bash", "deploy/slurm/agent.sbatch"], env=env, stdout=log, stderr=log)

    def has_joined():
        return any(it["name"].startswith("node") for it in desk.status()["machines"])

    node, pool = desk.root / "node", desk.found(1)
    number = (desk.ports["m0"] - 10000) // 10 + 2
    if "early" in sys.argv:
        desk.crash("m0")
    submit(number)
    if "early" in sys.argv:
        need("its folder", lambda: list(node.glob("*/data")))
        desk.agent("m0")
    need("the first agent", has_joined)
    time.sleep(3)
    within(20, lambda: any(it.read_text() for it in node.glob("*/pool")))
    desk.agents["node"].terminate()
    desk.agents["node"].wait(60)
    desk.crash("m0")
    shutil.rmtree(desk.root / "m0")
    if CONTROL:
        shutil.rmtree(node)
    if "late" in sys.argv:
        submit(number + 2000)
        need("its start", lambda: b"--data-dir" in (node / f"/proc/{desk.agents['node'].pid}/cmdline").read_bytes())
        desk.agents["node"].send_signal(signal.SIGSTOP)  # Or `init` might hear of the old pool.
    desk.agent("m0")
    need("the new pool", lambda: desk.ask("init", pool).returncode == 0)
    if "late" in sys.argv:
        desk.agents["node"].send_signal(signal.SIGCONT)
    else:
        submit(number + 2000)
    joined = within(40, has_joined)
    said = (desk.root / "node.log").read_text().splitlines()[-2:]
    return joined, f"joined: {joined}; the agent's code: {desk.agents['node'].poll()}; it says {said}"


main(scenario)
