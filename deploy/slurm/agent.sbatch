#!/usr/bin/env bash
# One machine of a pool, as a Slurm job that may be preempted and requeued. Submit as many as you want:
#
#   export HOLDFAST_TOKEN_FILE=~/pool.token HOLDFAST_POOL=login:7400
#   sbatch --array=1-100 --cpus-per-task=16 --partition=scavenger agent.sbatch
#
# HOLDFAST_POOL names agents that last, such as some with --slots 0 on login nodes.
#
#SBATCH --job-name=holdfast-agent
#SBATCH --requeue
#SBATCH --open-mode=append
# A minute before the time limit, the agent alone is told to drain.
#SBATCH --signal=B:TERM@60
set -euo pipefail

# Several of these may share a node, and each takes ten ports.
port=$((10000 + SLURM_JOB_ID % 2000 * 10))
# Any user can see the job's id, and could make a folder of that name first.
data=$(mktemp -d "${TMPDIR:-/tmp}/holdfast-$SLURM_JOB_ID-XXXXXXXX")
exec holdfast agent --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --listen "0.0.0.0:$port" --join "$HOLDFAST_POOL" \
  --slots "$SLURM_CPUS_ON_NODE" --data-dir "$data"
