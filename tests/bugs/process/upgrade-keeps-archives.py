#!/usr/bin/env python3
# Bug S830.
"""`restart` of an archive in an earlier format asks for its release, checks that against the job's record, and hands all over untouched.
From format 8 on it takes the release from the archive, and asks only if that is missing.

The repository has no old build, so the release here is a script, and the records are made to name it."""
import hashlib
import os
import struct
import subprocess
import zlib

from golden_files import FORMAT_99, contents, unpack
from harness import HOLDFAST, fresh, main

LIBRARY = b"libmpich.so.12"
XXH3_OF_NOTHING = 0x2D06800538D394C2
FIRST_WITH_RELEASE = 8
# Of an LZ4 frame with blocks of up to 4 MiB, and no checksums.
LZ4_HEADER = bytes.fromhex("04224d18607073")


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def write_index(path, body):
    path.write_bytes(struct.pack("<I", zlib.crc32(body)) + body)


def write_record(path, body):
    fields = struct.pack("<QI", len(body), zlib.crc32(body))
    path.write_bytes(fields + struct.pack("<I", zlib.crc32(fields + bytes(8))) + body)


def record_an_empty_library(path):
    *parts, after = path.read_bytes()[16:].split(varint(len(LIBRARY)) + LIBRARY)
    end = next(at for at, byte in enumerate(after) if byte < 128) + 1
    write_record(path, (varint(len(LIBRARY)) + LIBRARY).join([*parts, varint(XXH3_OF_NOTHING) + after[end:]]))


def make_release(folder):
    folder.mkdir(parents=True, exist_ok=True)
    (fresh(folder, "lib") / LIBRARY.decode()).touch()
    (command := fresh(folder, "bin") / "holdfast").write_text('#!/bin/sh\necho "$@"\nexit 7\n')
    command.chmod(0o755)
    return folder


def put_in_archive(release, archive, undo, home):
    """Returns the folder in which `restart` is to unpack it."""
    packed = subprocess.check_output(["tar", "-cC", release, "bin", "lib"])
    digest, uncompressed = hashlib.sha256(packed).hexdigest(), 1 << 31
    (archive / "release.tar.lz4").write_bytes(LZ4_HEADER + struct.pack("<I", uncompressed | len(packed)) + packed + bytes(4))
    write_record(undo / "release", digest.encode())
    (record,) = home.glob(".local/state/holdfast/archives/release-*")
    return record.rename(record.with_name(f"release-{digest}")) / "holdfast"


def faults(folder, number):
    unpack("archive.tar.xz", old := fresh(folder, "old"), number)
    archive, (undo,), (index,) = old / "archive", old.glob("job/.holdfast-undo-*"), old.glob("archive/*/index")
    body = index.read_bytes()[4:]
    at = body.index(b"/tmp/golden")
    write_index(index, body[:at - 1] + varint(len(bytes(undo))) + bytes(undo) + body[at + body[at - 1]:])
    release, planted, wrong = make_release(old / "home/release"), make_release(fresh(archive, "release")), []

    def expect(code, text, *words, unchanged=(old,)):
        before, env = list(map(contents, unchanged)), {"PATH": os.environ["PATH"], "HOME": old / "home", "TMPDIR": folder}
        done = subprocess.run([HOLDFAST, "restart", *words, archive], cwd=old / "job", env=env,
                              capture_output=True, text=True, timeout=60, check=False)
        if done.returncode != code or text not in done.stdout + done.stderr or list(map(contents, unchanged)) != before:
            wrong.append(f"wanted {text!r} and no change, and got code {done.returncode}: {done.stdout}{done.stderr}")

    expect(1, f"it is in format {number} and" if number < FIRST_WITH_RELEASE else "release of Holdfast cannot be taken from there")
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
    if number >= FIRST_WITH_RELEASE:
        unpacked = put_in_archive(release, archive, undo, old / "home")
        expect(7, f"the release in {unpacked},", unchanged=(archive, old / "job"))
    write_index(index, FORMAT_99)
    expect(1, "it is in format 99", "--release", release)
    return wrong


def test(folder):
    wrong = [f"format {number}: {it}" for number in range(1, 9) for it in faults(fresh(folder, str(number)), number)]
    return not wrong, "; ".join(wrong) or "only the job's own release gets the archive, and gets it untouched"


main(test)
