#!/usr/bin/env -S python3 -B
# Bug V302.
"""While another child lives, a child writes a temporary file, and then a command does. The rank must find the command's."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    FILE *helper = popen("exec yes", "r");
    child("echo 3 > $F");
    CASE("written") sprintf(other, "echo 10 > %s", name), system(other), found = total(name);
    CASE("emptied") sprintf(other, "true > %s", name), system(other), found = 10 + total(name);
    pclose(helper);
"""

main(lambda folder: judge_cases(folder, BODY))
