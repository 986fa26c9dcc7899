#!/usr/bin/env bash
# Bug K4.
# Slurm runs a requeued script from its first line. Its agent must get a data folder back, but never one that is in use or is
# another pool's. A stand-in for `holdfast` prints the folder that it is given, and lives until its input ends.
set -euo pipefail
TMPDIR=$(mktemp -d)
trap 'rm -rf "$TMPDIR"' EXIT
cat > "$TMPDIR/holdfast" <<'END'
#!/usr/bin/env bash
echo "${!#}"
exec cat
END
chmod +x "$TMPDIR/holdfast"
export TMPDIR PATH=$TMPDIR:$PATH SLURMD_NODENAME=node SLURM_CPUS_ON_NODE=1
agent() { SLURM_JOB_ID=$1 HOLDFAST_POOL=${2:-first} bash deploy/slurm/agent.sbatch; }
expect() { test "${@:2}" || { echo "BUG: $1" && exit 1; }; }

first=$(agent 1 < /dev/null)
expect "a requeued agent has a new folder" "$(agent 1 < /dev/null)" = "$first"
expect "another pool's agent has taken the folder" "$(agent 2 second < /dev/null)" != "$first"
coproc agent 3
read -r taken <&"${COPROC[0]}"
expect "a free folder is left unused" "$taken" = "$first"
expect "two agents have one folder" "$(agent 1 < /dev/null)" != "$first"
echo "holds: a free folder of the same pool is used again"
