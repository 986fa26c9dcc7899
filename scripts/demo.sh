#!/usr/bin/env bash
# Runs the ocean solver on a local pool, destroys machines under it, and compares its output with stock MPICH's.
set -euo pipefail
cd "$(dirname "$0")/.."

ranks=16
cores=$(nproc)
steps=$((cores < 4 ? 144 * cores : 576))
ocean=(dist/bin/ocean --grid 224x224 --steps "$steps" --report-every $((steps / 24)))

folder=$(mktemp -d)
launcher=
trap '[[ -z $launcher ]] || { kill "$launcher" 2>/dev/null && wait "$launcher"; } || true; rm -rf "$folder"' EXIT
say() { printf '\n== %s\n' "$*"; }

# Waits until a command succeeds, for as long as the job runs.
await() {
  until "$@"; do
    kill -0 "$launcher" 2>/dev/null || { echo "demo: the job ended too early" >&2; exit 1; }
    sleep 0.1
  done
}
has_printed() { (($(wc -l <"$folder/output") > $1)); }

# The machine where a rank runs now.
machine_of() {
  grep -E '"event": ?"(started|restored|moved)"' "$folder/events" | grep -E "\"rank\": ?$1[,}]" |
    tail -n 1 | sed -E 's/.*"machine": ?"([^"]*)".*/\1/'
}

# Kills a machine's agent and ranks, and deletes its disk.
destroy() {
  local agent disk
  agent=$(pgrep --parent "$launcher" --full -- "--name $1 ")
  disk=$(grep -zA1 -x -- --data-dir "/proc/$agent/cmdline" | tail -zn 1 | tr -d '\0')
  # shellcheck disable=SC2046
  kill -KILL "$agent" $(pgrep --parent "$agent") 2>/dev/null || true
  rm -rf "${disk:?}"
}

say "Undisturbed, on stock MPICH"
mpiexec.mpich -n $((cores < 4 ? cores : 4)) "${ocean[@]}" >"$folder/expected" 2>/dev/null
tail -n 1 "$folder/expected"

say "The same binary on Holdfast: $ranks ranks on 8 machines, three of which will be destroyed"
touch "$folder/output"
dist/bin/holdfast run -n $ranks --machines 8 --checkpoint-every 1s --events "$folder/events" "${ocean[@]}" \
  >"$folder/output" &
launcher=$!
tail --pid=$launcher -s 0.1 -n +1 -f "$folder/output" &

lines=5
for rank in 10 0 5; do
  await has_printed $lines
  machine=$(machine_of $rank)
  say "Destroying $machine, with its disk and rank $rank"
  destroy "$machine"
  lines=$(($(wc -l <"$folder/output") + 5))
done
wait $launcher
launcher=
wait

say "$(grep -c '"restored"' "$folder/events") ranks were restored, and no other rank went back"
cmp "$folder/expected" "$folder/output"
say "The output is identical to the undisturbed run's, bit for bit"
