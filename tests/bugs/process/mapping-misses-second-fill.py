#!/usr/bin/env -S python3 -B
# Bug V305.
"""A rank maps or links a file that a child has filled, and another child changes it. The rank must see that, or the job must stop."""
from harness import main
from split_folders import judge_cases

BODY = r"""
    child("printf 33 > $F");
    int descriptor = open(name, O_RDONLY | O_CLOEXEC);
    char *bytes, moved[199];
    sprintf(moved, "%s.new", name);
    CASE("mapped") bytes = mmap(0, 2, PROT_READ, MAP_SHARED, descriptor, 0), child("printf 10 1<> $F"), found = atoi(bytes);
    CASE("renamed") {
        rename(name, moved), strcpy(name, moved), bytes = mmap(0, 2, PROT_READ, MAP_SHARED, descriptor, 0);
        child("printf 10 > $F"), found = atoi(bytes);
    }
    CASE("linked") close(descriptor), link(name, moved), child("printf 10 > $F; rm $F"), found = total(moved), unlink(moved);
"""

main(lambda folder: judge_cases(folder, BODY, may_stop=True))
