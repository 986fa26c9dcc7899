#!/usr/bin/env -S python3 -B
# Bug V40.
"""A child without an environment must read its rank's descriptor, or the job must stop. Its threads can be cancelled in a read."""
from bare_children import beside_pipe
from harness import main


def test(folder):
    read, cancel = (beside_pipe(folder, "bare", act) for act in ("read", "cancel"))
    return read in ("status 0", "stopped") and cancel == "status 0", f"the read gave {read!r}, and the cancellation {cancel!r}"


main(test)
