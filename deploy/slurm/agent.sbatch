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

# A folder that an earlier agent of this pool has left on the node may have a rank's last copy, so a free one is used again.
# Any user could make a folder of such a name, so it must be this user's own.
stem=${TMPDIR:-/tmp}/holdfast-$(cksum <<< "$HOLDFAST_POOL" | cut -d ' ' -f 1)
claim() { [[ -d $1 && ! -L $1 && -O $1 ]] && exec 9< "$1" && flock --nonblock 9; }
# A pool that has ended may have had the same address, so each folder has the number of its pool, if that answered.
pool=$(holdfast status --json < /dev/null | grep -o '"pool":"[^"]*"') || true
is_anothers() { [[ -n $pool && -s $1/pool && $(< "$1/pool") != "$pool" ]]; }
data='' tries=0
for folder in "$stem-$SLURM_JOB_ID"-* "$stem"-*; do
  if claim "$folder" && ! is_anothers "$folder"; then data=$folder/data && break; fi
done
while [[ -z $data ]]; do
  folder=$(mktemp -d "$stem-$SLURM_JOB_ID-XXXXXXXX")
  echo -n "$pool" > "$folder/pool"
  if claim "$folder"; then data=$folder/data; elif [[ $((++tries)) -gt 9 ]]; then echo "cannot lock $folder" >&2 && exit 1; fi
done
exec holdfast agent --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --listen "0.0.0.0:$port" --join "$HOLDFAST_POOL" \
  --slots "$SLURM_CPUS_ON_NODE" --data-dir "$data"
