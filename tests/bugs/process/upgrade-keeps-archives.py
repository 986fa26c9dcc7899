#!/usr/bin/env python3
# Bug S830.
"""`restart` of an archive in an earlier format asks for its release, checks that against the job's record, and hands all over untouched.

The repository has no old build, so the release here is a script, and the record is made to name its library."""
import os
import struct
import subprocess
import zlib

from golden_files import FORMAT_99, contents, unpack
from harness import HOLDFAST, fresh, main

LIBRARY = b"libmpich.so.12"
XXH3_OF_NOTHING = 0x2D06800538D394C2


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def write_index(path, body):
    path.write_bytes(struct.pack("<I", zlib.crc32(body)) + body)


def record_an_empty_library(path):
    *parts, after = path.read_bytes()[16:].split(varint(len(LIBRARY)) + LIBRARY)
    end = next(at for at, byte in enumerate(after) if byte < 128) + 1
    body = (varint(len(LIBRARY)) + LIBRARY).join([*parts, varint(XXH3_OF_NOTHING) + after[end:]])
    fields = struct.pack("<QI", len(body), zlib.crc32(body))
    path.write_bytes(fields + struct.pack("<I", zlib.crc32(fields + bytes(8))) + body)


def make_release(folder):
    folder.mkdir(parents=True, exist_ok=True)
    (fresh(folder, "lib") / LIBRARY.decode()).touch()
    (command := fresh(folder, "bin") / "holdfast").write_text('#!/bin/sh\necho "$@"\nexit 7\n')
    command.chmod(0o755)
    return folder


def faults(folder, number):
    unpack("archive.tar.xz", old := fresh(folder, "old"), number)
    archive, (undo,), (index,) = old / "archive", old.glob("job/.holdfast-undo-*"), old.glob("archive/*/index")
    body = index.read_bytes()[4:]
    at = body.index(b"/tmp/golden")
    write_index(index, body[:at - 1] + varint(len(bytes(undo))) + bytes(undo) + body[at + body[at - 1]:])
    release, planted, wrong = make_release(old / "home/release"), make_release(fresh(archive, "release")), []

    def expect(code, text, *words):
        before, env = contents(old), {"PATH": os.environ["PATH"], "HOME": old / "home", "TMPDIR": folder}
        done = subprocess.run([HOLDFAST, "restart", *words, archive], cwd=old / "job", env=env,
                              capture_output=True, text=True, timeout=60, check=False)
        if done.returncode != code or text not in done.stdout + done.stderr or contents(old) != before:
            wrong.append(f"wanted {text!r} and no change, and got code {done.returncode}: {done.stdout}{done.stderr}")

    expect(1, f"it is in format {number} and")
    expect(1, "pass --release FOLDER")
    expect(1, "is not the release that launched the job", "--release", release)
    record_an_empty_library(undo / "job")
    expect(1, "is in the archive", "--release", planted)
    # Bug G3: only the library is on record, so the command must be out of the job's reach.
    in_job, linked = make_release(old / "job/release"), make_release(old / "home/linked")
    (linked / "bin/etcd").symlink_to(in_job / "bin/holdfast")
    for reached in in_job, linked, make_release(folder / "temporary"):
        expect(1, "is where the job may write", "--release", reached)
    expect(7, f"restart --machines 3 {archive}\n", "--release", release, "--machines", "3")
    expect(7, f"restart {archive}\n", f"--release={release}")
    write_index(index, FORMAT_99)
    expect(1, "it is in format 99", "--release", release)
    return wrong


def test(folder):
    wrong = [f"format {number}: {it}" for number in range(1, 8) for it in faults(fresh(folder, str(number)), number)]
    return not wrong, "; ".join(wrong) or "only the job's own release gets the archive, and gets it untouched"


main(test)
