#!/bin/sh
# Starts the witness. Its own lines are compared with an undisturbed run's, so each must come once.
echo "before $PMI_RANK of $PMI_SIZE" >> "field.$PMI_RANK.script"
"$WITNESS" "$@"
code=$?
echo "after $code $(cksum < "field.$PMI_RANK")" >> "field.$PMI_RANK.script"
exit $code
