#!/bin/sh
# Bug H10.
# `holdfast check` must not call a program safe whose one result differs in every run. The line is labelled as fluid codes do.
# A first argument gives another label: with "mean stress" the check cannot tell, as it should.
holdfast=$(realpath "${HOLDFAST:-dist/bin/holdfast}") && here=$(dirname "$(realpath "$0")") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
mkdir "$work/job" && cd "$work/job" && "$(dirname "$holdfast")/mpicc" -O1 -o unsteady "$here/${SOURCE:-unsteady.c}" || exit 2
HOLDFAST_STATE_DIR=$work/state timeout 200 "$holdfast" check -n 4 ./unsteady 1200 "${1:-wall shear stress}" > ../verdict 2> ../steps
code=$?
case $code in
    0) echo "BUG: $(head -n 1 ../verdict)"; exit 1 ;;
    1 | 3) echo "holds: $(head -n 1 ../verdict)" ;;
    *) echo "could not run: code $code, $(tail -n 1 ../steps)"; exit 2 ;;
esac
