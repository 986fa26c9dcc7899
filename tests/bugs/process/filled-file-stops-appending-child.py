#!/usr/bin/env -S python3 -B
# Bug V300.
"""Only children use a file that their rank has named by `mkstemp`. They append to it and read it, on a machine with its own folder."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    CASE("appended") child("echo 4 >> $F"), found = child("echo 6 >> $F; cat $F");
    CASE("large") child("echo 10 >> $F"), child("head -c 17M /dev/zero >> $F"), found = child("head -1 $F; rm $F");
"""

main(lambda folder: judge_cases(folder, BODY))
