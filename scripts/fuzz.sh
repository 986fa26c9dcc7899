#!/usr/bin/env bash
# fuzz.sh SECONDS: runs every fuzz target for so long, each on one core. Needs a nightly toolchain and cargo-fuzz.
set -euo pipefail
cd "$(dirname "$0")/.."
export CARGO_TARGET_DIR=$PWD/target/fuzz
mkdir -p build/fuzz

running=()
for source in crates/*/fuzz/fuzz_targets/*.rs; do
  crate=${source%/fuzz/*} name=$(basename "$source" .rs)
  (cd "$crate" && cargo +nightly fuzz build "$name")
  (cd "$crate" && exec nice -n 19 cargo +nightly fuzz run "$name" -- -max_total_time="$1") 2>"build/fuzz/$name.log" &
  running+=($!)
done
failed=0
for process in "${running[@]}"; do wait "$process" || failed=1; done
grep -E '^(Done|SUMMARY)' build/fuzz/*.log
exit $failed
