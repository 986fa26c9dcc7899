#!/bin/bash
# Bug M9.
# Needs idle cores, since each write waits for the launcher, and a run has 120 s.
# Under MPI_THREAD_MULTIPLE one thread writes a file while another sends, or writes by MPI-IO. No fault is needed.
# A run counts as hung if its files have not grown for 10 s.
here=$(dirname "$(readlink -f "$0")")
holdfast=$(readlink -f "${HOLDFAST:-dist/bin/holdfast}")
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT && cd "$work" || exit 2
export HOLDFAST_STATE_DIR=$work/state
unset HOLDFAST_POOL
"$(command -v mpicc.mpich || echo "$(dirname "$holdfast")/mpicc")" -w -O2 -pthread -o io-thread "$here/io-thread.c" || { echo "could not build"; exit 2; }
hung=0 tries=0
for mode in shared mpiio shared mpiio shared mpiio; do
    mkdir "run$((++tries))" && cd "run$tries" || exit 2
    if [ $tries -le 2 ] && command -v mpiexec.mpich > /dev/null; then
        echo "$mode, stock MPICH: $(timeout 30 mpiexec.mpich -n 2 ../io-thread $mode 1000)"
        rm -f field shared log.*
    fi
    timeout -s INT -k 5 120 "$holdfast" run -q -n 2 --events ../events$tries ../io-thread $mode 1000 > ../out 2> ../errors &
    run=$! before= still=0
    while kill -0 $run 2> /dev/null && [ $still -lt 10 ]; do
        sleep 1
        now=$(cat ./* 2> /dev/null | cksum)
        [ "$now" = "$before" ] && still=$((still + 1)) || still=0
        before=$now
    done
    if [ $still = 10 ]; then
        hung=$((hung + 1))
        echo "$mode: hung, with $(grep -c '"paused"' ../events$tries) paused events"
        kill -INT $run
        wait $run
    else
        wait $run || { echo "could not run: $mode ended with $?: $(tail -n 1 ../errors)"; exit 2; }
        echo "$mode: $(cat ../out)"
    fi
    cd ..
    [ $hung -ge 2 ] && break
done
echo "$hung of $tries runs hung"
[ $hung = 0 ]
