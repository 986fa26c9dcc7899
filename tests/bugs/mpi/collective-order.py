#!/usr/bin/env python3
# Bug W1.
"""No fault. A rank that has left a collective call on a file overtakes a slower rank's access, as under parallel HDF5."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run

FORMS = ["{}_all", "{}_at_all", "{}_ordered", "{}_all_begin", "{}_at_all_begin", "{}_ordered_begin", "i{}_all", "i{}_at_all"]
CALLS = [form.format(verb) for verb in ("write", "read") for form in FORMS]
CALLS += ["set_view", "set_info", "set_atomicity", "set_size", "preallocate", "seek_shared"]


def test():
    job, code = run("-n", 2, "--machines", 3, build("collective-order.c"), *CALLS)
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if overtaken := [call for call in CALLS if f"{call} orders" not in job.read("stdout").splitlines()]:
        bug(f"these do not order the ranks' accesses: {' '.join(overtaken)}")
    holds(f"all {len(CALLS)} calls order the ranks' accesses")


main(test)
