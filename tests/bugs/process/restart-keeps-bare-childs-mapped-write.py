#!/usr/bin/env -S python3 -B
# Bug V144.
"""`restart` must undo a store to a mapping of the rank's open file, also if the child is static or has no environment."""
from bare_children import count_after_restart
from harness import main


def test(folder):
    counts = [count_after_restart(folder, kind) for kind in ("static", "bare")]
    return counts == ["0001"] * 2, f"the counts are {counts}"


main(test)
