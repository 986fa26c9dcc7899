#!/usr/bin/env -S python3 -B
# Bug V304. Expected to fail.
"""A rank or its child opens the other's temporary name, and can do without it. The job must go on."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    CASE("deleted") unlink(name), found = child("seq 4 > $F; cat $F"), close(open(name, O_RDWR));
    CASE("cached") unlink(name), found = child("seq 4 | tee $F"), found = total(name) > 0 ? total(name) : found;
    CASE("logged") unlink(name), mkdir(name, 0700), found = child("seq 4 | tee $F/log 2> /dev/null; true");
    CASE("reused") child("echo 1 > $F"), put(name, "5"), found = total(name), found += child("echo 5 1<> $F; cat $F");
"""

main(lambda folder: judge_cases(folder, BODY))
