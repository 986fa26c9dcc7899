#!/usr/bin/env python3
# Bug Q24. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""On over 16 ranks, MPI_Gatherv leaves the ranks with about four times the memory that MPICH does."""

from lab import check, main
from rig import HERE, sh


def scenario(lab):
    ours = int(lab.start("run", "-n", 32, "--machines", 1, lab.build("gather")).ends().printed())
    sh("mpicc.mpich", "-O1", "-o", lab.work / "stock", HERE / "gather.c")
    theirs = int(sh("mpiexec.mpich", "-n", 32, lab.work / "stock"))
    check(ours <= 2 * theirs, f"the ranks have {ours} MiB, and under MPICH {theirs}")


main(scenario)
