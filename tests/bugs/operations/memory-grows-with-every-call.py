#!/usr/bin/env python3
# Bug Q25. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""Each freed MPI_Issend, and each MPI_Comm_group whose result is not freed, keeps memory that MPICH does not."""

from lab import check, main


def scenario(lab):
    program = lab.build("growth")
    for kind in "issend", "group":
        kept = int(lab.start("run", "-n", 2, "--machines", 1, program, kind).ends().printed())
        check(kept <= 10, f"each {kind} keeps {kept} bytes")


main(scenario)
