#!/usr/bin/env -S python3 -B
# Bug M12.
"""A machine whose seccomp listener is taken must refuse ranks and say why, unless the user accepts that."""
import sys

from harness import Job, fresh, main
from listeners import take_listener

RANK = """import ctypes, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.run("echo child > ran", shell=True, check=True)
mpi.MPI_Finalize()
"""


def test(folder):
    take_listener()
    refused = Job(fresh(folder, "refused"), "-n", 1, sys.executable, "-c", RANK)
    allowed = Job(fresh(folder, "allowed"), "-n", 1, "--allow-unsupervised", sys.executable, "-c", RANK)
    refused.until("the refusal", lambda: "--allow-unsupervised" in refused.stderr or refused.process.poll() is not None)
    found = "--allow-unsupervised" in refused.stderr, (refused.cwd / "ran").exists(), allowed.wait(), (allowed.cwd / "ran").exists()
    return found == (True, False, 0, True), f"it gave {found}: {refused.last_words()}; {allowed.last_words()}"


main(test)
