"""Takes the only seccomp listener that a process and its descendants can have."""
import ctypes
import os
import struct

from harness import CannotRun

SECCOMP, SET_FILTER, NEW_LISTENER, NO_NEW_PRIVILEGES = 317, 1, 8, 38


def take_listener():
    libc, allow_all = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    libc.prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    if libc.syscall(SECCOMP, SET_FILTER, NEW_LISTENER, struct.pack("HP", 1, ctypes.addressof(allow_all))) < 0:
        raise CannotRun(f"no listener: {os.strerror(ctypes.get_errno())}")
