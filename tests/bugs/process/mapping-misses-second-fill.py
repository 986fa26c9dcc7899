#!/usr/bin/env -S python3 -B
# Bug V305. Expected to fail.
"""A rank maps a file that a child has filled, and another child changes it. The mapping must show that, or the job must stop."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    child("printf 33 > $F");
    char *bytes = mmap(0, 2, PROT_READ, MAP_SHARED, open(name, O_RDONLY | O_CLOEXEC), 0);
    CASE("mapped") child("printf 10 1<> $F"), found = atoi(bytes);
"""

main(lambda folder: judge_cases(folder, BODY, may_stop=True))
