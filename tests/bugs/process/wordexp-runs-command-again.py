#!/usr/bin/env -S python3 -B
# Bug E170.
"""A replay must get from the commands of `wordexp` what the first run got."""
from harness import fresh, main
from isolating import outlives_kill, verdict
from other_glibc import before_2_30, since_2_41


def test(folder):
    runs = ("own", [], False), ("saved", [], True), ("old", before_2_30(), False), ("new", since_2_41(), False)
    cases = [("plain", "wordexp")]
    return verdict([f"{name}: {it}" for name, *rest in runs for it in outlives_kill(fresh(folder, name), cases, *rest)])


main(test)
