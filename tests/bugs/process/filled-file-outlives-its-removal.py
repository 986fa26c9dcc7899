#!/usr/bin/env -S python3 -B
# Bug V301.
"""A child fills its rank's `mkstemp` file, and the next removes it. Only a descriptor may still show those bytes."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    CASE("removed") child("seq 4 > $F"), found = child("cat $F; rm $F"), found += total(name) > 0;
    CASE("moved") child("seq 4 > $F"), child("mv $F result"), found = total("result") + (total(name) > 0);
    CASE("open") { FILE *file = fopen(name, "re"); child("seq 4 > $F"), child("rm $F"), found = sum(file); }
"""

main(lambda folder: judge_cases(folder, BODY))
