#!/usr/bin/env -S python3 -B
# Bug M12.
"""A machine whose seccomp listener is taken must refuse ranks and say why, unless the user accepts that."""
import ctypes
import os
import struct
import sys

from harness import CannotRun, Job, fresh, main

RANK = """import ctypes, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.run("echo child > ran", shell=True, check=True)
mpi.MPI_Finalize()
"""
SECCOMP, SET_FILTER, NEW_LISTENER, NO_NEW_PRIVILEGES = 317, 1, 8, 38


def take_listener():
    libc, allow_all = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    libc.prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    if libc.syscall(SECCOMP, SET_FILTER, NEW_LISTENER, struct.pack("HP", 1, ctypes.addressof(allow_all))) < 0:
        raise CannotRun(f"no listener: {os.strerror(ctypes.get_errno())}")


def test(folder):
    take_listener()
    refused = Job(fresh(folder, "refused"), "-n", 1, sys.executable, "-c", RANK)
    allowed = Job(fresh(folder, "allowed"), "-n", 1, "--allow-unsupervised", sys.executable, "-c", RANK)
    refused.until("the refusal", lambda: "--allow-unsupervised" in refused.stderr or refused.process.poll() is not None)
    found = "--allow-unsupervised" in refused.stderr, (refused.cwd / "ran").exists(), allowed.wait(), (allowed.cwd / "ran").exists()
    return found == (True, False, 0, True), f"it gave {found}: {refused.last_words()}; {allowed.last_words()}"


main(test)
