#!/usr/bin/env python3
# Bug J5. Expected to fail.
"""A job leaves a folder in /tmp under the name that agent.sbatch takes over, with a link in it. The control leaves no link.
"""
from pathlib import Path

from lab import CONTROL, HERE, main, need, until

TEMPLATE = (HERE.parents[2] / "deploy/slurm/agent.sbatch").read_text()


def test(lab):
    lab.pool()
    marker = lab.home / ".ssh/marker"
    env = {"HOLDFAST_POOL": lab.addresses[0], "HOLDFAST_TOKEN_FILE": str(lab.token)}
    plant = 'd=/tmp/holdfast-$(echo "$HOLDFAST_POOL" | cksum | cut -d " " -f 1)-0-x; mkdir $d'
    plant += "" if CONTROL else f"; ln -s {marker} $d/pool"
    text = lab.run("run", "-n", 1, lab.probe, "child", f"{plant}; touch {marker}", env=env)
    need(not marker.exists() and list(Path("/tmp").glob("holdfast-*-0-x")), "the job did not run as planned: " + text)
    slurm = {"SLURM_JOB_ID": "7", "SLURMD_NODENAME": "node", "SLURM_CPUS_ON_NODE": "1"}
    agent = lab.spawn("bash", lab.file("/mnt/software/agent.sbatch", TEMPLATE), env={**env, **slurm})
    need(until(lambda: "listening" in agent.text(), 20), "the template started no agent: " + agent.text())
    return ["the template made ~/.ssh/marker through the job's link"] * bool(until(marker.exists, 3))


main(test, "the template wrote nothing through a job's link")
