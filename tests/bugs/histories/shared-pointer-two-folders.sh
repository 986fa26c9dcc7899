#!/bin/bash
# Bug M1.
# Two programs of one job, one with --wdir, write one file through MPI-IO's shared pointer. No fault is needed.
here=$(dirname "$(readlink -f "$0")")
holdfast=$(readlink -f "${HOLDFAST:-dist/bin/holdfast}")
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT && cd "$work" && mkdir io || exit 2
export HOLDFAST_STATE_DIR=$work/state
unset HOLDFAST_POOL
"$(command -v mpicc.mpich || echo "$(dirname "$holdfast")/mpicc")" -o writer "$here/shared-pointer.c" || { echo "could not build"; exit 2; }
lines() { sort -u "$1" | grep -c '^rank . line ...$'; }

timeout 40 "$holdfast" run -q -n 2 "$work/writer" "$work/same" : -n 2 "$work/writer" "$work/same"
[ "$(lines same)" = 200 ] || { echo "could not run: the control with one folder failed"; exit 2; }
if command -v mpiexec.mpich > /dev/null; then
    timeout 40 mpiexec.mpich -n 2 "$work/writer" "$work/stock" : -n 2 -wdir "$work/io" "$work/writer" "$work/stock"
    echo "stock MPICH wrote $(lines stock) of 200 lines"
fi
timeout 40 "$holdfast" run -q -n 2 "$work/writer" "$work/log" : -n 2 --wdir io "$work/writer" "$work/log"
code=$?
echo "with --wdir the job ended with code $code, and the file has $(lines log) of 200 lines; .mpi-file-* left: $(find . -name '.mpi-file-*' | wc -l)"
[ $code = 0 ] && [ "$(lines log)" = 200 ]
