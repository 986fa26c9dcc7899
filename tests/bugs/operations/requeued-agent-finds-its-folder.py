#!/usr/bin/env python3
# Bug O3.
"""The Slurm template gives an agent its allocation's memory, and a data folder that an earlier one has left but none uses."""
import os
import signal
import subprocess
from pathlib import Path

from lab import check, main, until
from rig import HERE


def scenario(lab):
    (stand_in := lab.folder / "holdfast").write_text('#!/bin/sh\ntrap "exit 7" TERM\necho "$@"\nfor _ in $(seq 900); do sleep 0.1; done\n')
    stand_in.chmod(0o755)

    def start(job, **more):
        env = dict(PATH=f"{lab.folder}:{os.environ['PATH']}", HOLDFAST_POOL="head:7400", HOLDFAST_SCRATCH=str(lab.folder),
                   SLURM_JOB_ID=job, SLURMD_NODENAME="node", SLURM_CPUS_ON_NODE="4", **more)
        script = subprocess.Popen(["bash", HERE.parents[2] / "deploy/slurm/agent.sbatch"], env=env, stdout=subprocess.PIPE, text=True)
        words = script.stdout.readline().split()
        return script, dict(zip(words[1::2], words[2::2], strict=True))

    def end(script):
        # A signal that comes before the trap is set would leave the agent behind.
        until("the script to wait", lambda: catches_term(script.pid))
        script.terminate()
        check(script.wait(60) == 7, "SIGTERM has not reached the agent")

    (first, one), (second, two) = start("1", SLURM_MEM_PER_NODE="900"), start("2", SLURM_MEM_PER_CPU="100")
    end(first)
    third, three = start("3")
    end(second)
    end(third)
    check([it.get("--memory") for it in (one, two, three)] == ["900M", "400M", None], one, two, three)
    check(three["--data-dir"] == one["--data-dir"] != two["--data-dir"], one, two, three)


def catches_term(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0], 16) >> signal.SIGTERM - 1 & 1


main(scenario)
