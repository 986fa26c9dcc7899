#!/bin/bash
# Bug M9.
# Needs idle cores, since each of its 3,000 reads waits for the launcher, and a run has 50 s.
# One thread reads an input file while the main thread exchanges messages, and makes no file call. One rank is killed.
here=$(dirname "$(readlink -f "$0")")
holdfast=$(readlink -f "${HOLDFAST:-dist/bin/holdfast}")
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT && cd "$work" || exit 2
export HOLDFAST_STATE_DIR=$work/state
unset HOLDFAST_POOL
"$(command -v mpicc.mpich || echo "$(dirname "$holdfast")/mpicc")" -w -O2 -pthread -o io-thread "$here/io-thread.c" || { echo "could not build"; exit 2; }
seq 20000 > input
run() { timeout -s INT -k 5 50 "$holdfast" run -q -n 2 --machines 3 "$@" ./io-thread reader 3000; }
calm=$(run) || { echo "could not run: the undisturbed run failed"; exit 2; }
run --events events > out 2> errors &
job=$!
for _ in $(seq 100); do [ "$(grep -c '"started"' events 2> /dev/null)" = 2 ] && break; sleep 0.1; done
sleep 1.5
kill -9 "$(grep -o '"pid":[0-9]*' events | head -n 1 | cut -d: -f2)"
wait $job
code=$?
grep -q '"restored"' events || { echo "the fault did not land"; exit 2; }
echo "undisturbed: $calm; after one kill: code $code, $(cat out) $(tail -n 1 errors)"
[ $code = 0 ] && [ "$(cat out)" = "$calm" ]
