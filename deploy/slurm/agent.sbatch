#!/usr/bin/env bash
# One machine of a pool, as a Slurm job that may be preempted and requeued. Submit as many as you want:
#
#   export HOLDFAST_TOKEN_FILE=~/pool.token HOLDFAST_POOL=login:7400
#   sbatch --array=1-100 --cpus-per-task=16 --mem=32G --partition=scavenger agent.sbatch
#
# HOLDFAST_POOL names agents that last, such as some with --slots 0 --lasting on login nodes.
# HOLDFAST_SCRATCH names a folder on each node's own disk that outlasts a Slurm job, if /var/tmp is none.
#
#SBATCH --job-name=holdfast-agent
#SBATCH --requeue
#SBATCH --open-mode=append
# Before the time limit the agent alone is told to drain, which may take 120 s. A preemption sends this signal only where
# the site has PreemptParameters=send_user_signal.
#SBATCH --signal=B:TERM@130
set -euo pipefail

# Any user could make a folder of that name first.
root=${HOLDFAST_SCRATCH:-/var/tmp}/holdfast-$(id -u)-$(cksum <<<"$HOLDFAST_POOL" | cut -d ' ' -f 1)
mkdir -m 700 "$root" 2>/dev/null || true
[[ -O $root && ! -L $root ]] || root=$(mktemp -d "$root-XXXXXXXX")
# The first folder that no agent uses. So the copies that a preempted one has left are found, or deleted once their job has ended.
number=0
until exec 9>"$root/$number.lock" && flock --nonblock 9; do number=$((number + 1)); done

mebibytes=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
memory=()
((mebibytes == 0)) || memory=(--memory "${mebibytes}M")
# Several of these may share a node, and each takes ten ports.
port=$((10000 + SLURM_JOB_ID % 2000 * 10))
holdfast agent --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --listen "0.0.0.0:$port" --join "$HOLDFAST_POOL" \
  --slots "$SLURM_CPUS_ON_NODE" "${memory[@]}" --data-dir "$root/$number" 9>&- &
agent=$!
trap 'kill -TERM $agent || true; wait $agent; exit' TERM
wait $agent
