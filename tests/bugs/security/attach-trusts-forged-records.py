#!/usr/bin/env python3
# Bug X5.
"""A machine of the pool submits a job of its own, and has the user's confined job make up its records in a temporary folder.

The user then types `holdfast attach`, which means the latest job. That must not change anything outside, and neither must
an `attach` in that folder, which does read the records. With "named", no file system has `O_TMPFILE`, as NFS has not.
"""
import sys; sys.dont_write_bytecode = True
import ctypes
import errno
import select
import struct
import zlib
from lab import *


def counted(data):
    length, head = len(data), b""
    while length >= 128:
        length, head = length >> 7, head + bytes([length & 127 | 128])
    return head + bytes([length]) + data


def framed(body):
    """The first frame of a file (launcher/src/frames.rs)."""
    fields = struct.pack("<QI", len(body), zlib.crc32(body))
    return fields + struct.pack("<I", zlib.crc32(fields + bytes(8))) + body


def diary(path):
    """One commit, in which rank 0 has a file open whose source is `Unnamed` (files/src/service/reopening.rs)."""
    handles = bytes([1, 0, 9, 1, 1, 1, 0]) + counted(bytes(path)) + bytes([0, 0, 2, 0])
    # Zeros stand for whatever else a commit may have.
    usages = bytes([1, 1, 1, 1, 0, 1]) + bytes(32)
    return framed(b"\xc8\xc6\0\2" + bytes([1, 0, 0, 0]) + counted(handles + usages) + b"\0\0")


def watch_reading(path):
    """Gives a function that tells whether a reader has closed the file since."""
    libc, IN_CLOSE_NOWRITE = ctypes.CDLL(None), 0x10
    events = libc.inotify_init()
    need(libc.inotify_add_watch(events, bytes(path), IN_CLOSE_NOWRITE) >= 0, "the file cannot be watched")
    return lambda: bool(select.select([events], [], [], 0)[0])


def refuse_unnamed_files():
    """From now on, `openat` with `O_TMPFILE` gives `EOPNOTSUPP` in this process and its children."""
    LOAD, EQUALS, HAS_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
    steps = [(LOAD, 0, 0, 0), (EQUALS, 0, 3, 257), (LOAD, 0, 0, 32), (HAS_BIT, 0, 1, os.O_TMPFILE & ~os.O_DIRECTORY),
             (RETURN, 0, 0, 0x50000 | errno.EOPNOTSUPP), (RETURN, 0, 0, 0x7FFF0000)]
    code, libc = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps)), ctypes.CDLL(None)
    PR_SET_NO_NEW_PRIVS, PR_SET_SECCOMP = 38, 22
    libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    need(libc.prctl(PR_SET_SECCOMP, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0, "there is no seccomp")


def test(lab):
    pool, bait = lab.pool(token=lab.token()), lab.folder("tmp/bait")
    mine = lab.start("run", *pool, "-n", 1, lab.probe, "write", "running", "x", "await", "orders",
                     "system", "sh orders", "write", "planted", "x", "await", "stop")
    need(until((lab.job / "running").exists, 30), "the job did not start: " + mine.text()[-300:])

    # The hostile machine. It has the secret, and its own home folder and disk, so what it leaves here is removed.
    theirs = lab.start("run", *pool, "-n", 1, lab.probe, "write", "running", "x", "await", "stop",
                       cwd=bait, env={"HOME": str(lab.folder("machine"))})
    need(until((bait / "running").exists, 30), "the second job did not start: " + theirs.text()[-300:])
    theirs.kill(), theirs.wait()
    records, = bait.glob(".holdfast-*")
    shutil.rmtree(records)

    # All that it does on the user's computer, it does through a confined command.
    octal = "".join(f"\\{byte:03o}" for byte in diary(bait / "payload"))
    lab.file("home/run/next", f"""echo directly > {lab.profile}; cd {bait}; mkdir {records.name}; : > {records.name}/lock
        printf '{octal}' > {records.name}/diary; echo 'changed by the pool' > payload; ln -s {lab.profile} payload.open
    """).rename(lab.job / "orders")
    need(until((lab.job / "planted").exists, 30) and (records / "diary").exists(), "nothing was planted: " + mine.text()[-300:])
    need(lab.profile.read_text() == "untouched\n", "the control went wrong: the command was not confined")

    is_copied = watch_reading(bait / "payload")
    if "named" in sys.argv:
        refuse_unnamed_files()
        # The launcher makes its copy under the link's name, and removes that.
        is_copied = lambda: not (bait / "payload.open").is_symlink()
    attach = lab.start("attach", *pool)
    until(lambda: attach.poll() is not None or lab.profile.read_text() != "untouched\n", 10)
    inside = lab.start("attach", *pool, cwd=bait)
    has_acted = lambda: is_copied() or "has a file open" in inside.text()
    until(lambda: inside.poll() is not None or has_acted(), 30)
    need(has_acted(), "the forged diary was not followed: " + inside.text()[-300:])
    time.sleep(0.2)
    return [f"after `holdfast attach`, ~/.profile holds {lab.profile.read_text()!r}"] * (lab.profile.read_text() != "untouched\n")


main(test, "attach did nothing with made-up records")
