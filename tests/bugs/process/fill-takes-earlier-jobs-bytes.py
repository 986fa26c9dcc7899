#!/usr/bin/env -S python3 -B
# Bug V303.
"""A child writes in place to its rank's new file. Its machine has a longer one of that name, which must not reach the rank."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    unlink(name), strcpy(name, "/var/tmp/split-fixed");
    close(open(name, O_CREAT | O_WRONLY, 0600));
    CASE("first") child("echo 4 6 0 7 > $F"), found = 10;
    CASE("again") child("echo 4 6 | dd of=$F conv=notrunc status=none"), found = total(name);
"""

main(lambda folder: judge_cases(folder, BODY, may_stop=True))
