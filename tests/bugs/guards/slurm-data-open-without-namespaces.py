#!/usr/bin/env python3
# Bug J6. Expected to fail.
"""With Landlock alone, a job reads the data folder that agent.sbatch makes in /tmp. The control has mount namespaces."""
from pathlib import Path

from lab import CONTROL, HERE, main, need, until

TEMPLATE = (HERE.parents[2] / "deploy/slurm/agent.sbatch").read_text()
NO_MOUNTS = ["unshare", "-Ur", "sh", "-c", 'echo 0 > /proc/sys/user/max_mnt_namespaces; exec "$@"', "sh"]


def test(lab):
    env = {"HOLDFAST_POOL": "127.0.0.1:10010", "HOLDFAST_TOKEN_FILE": str(lab.token), "SLURMD_NODENAME": "node",
           "SLURM_CPUS_ON_NODE": "2"}
    template = lab.file("/mnt/software/agent.sbatch", TEMPLATE)
    for number in "123":
        agent = lab.spawn(*NO_MOUNTS * (not CONTROL), "bash", template, env={**env, "SLURM_JOB_ID": number})
        need(until(lambda agent=agent: "listening" in agent.text(), 30), "the template started no agent: " + agent.text())
    lab.run("init", env=env)
    need(until(lambda: len(list(Path("/tmp").glob("holdfast-*/data/seats/**/seat.key"))) == 3, 40), "the pool did not form")
    count = "echo bytes $(find /tmp -name seat.key -exec cat {} + | wc -c)"
    text = lab.run("run", "-n", 1, lab.probe, "child", count, env=env)
    counts = [line for line in text.splitlines() if line.startswith("bytes ")]
    need(counts, "the child did not run: " + text)
    print(text)
    return ["a rank's child read the keys to the pool's etcd"] * (counts != ["bytes 0"])


main(test, "the data folders stayed closed")
