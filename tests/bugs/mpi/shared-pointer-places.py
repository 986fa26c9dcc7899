#!/usr/bin/env -S python3 -B
# Bug Z1.
"""Writes by the shared file pointer must arrive if the job's directory is the home folder or read-only. If it can be kept nowhere, the job must stop."""
import os
import subprocess

from harness import HOLDFAST, bug, build, holds, main

READ_ONLY = ["unshare", "--mount", "--map-root-user", "sh", "-c", 'mount --bind "$PWD" "$PWD" && mount -o remount,ro,bind "$PWD" && cd "$PWD" && exec "$@"', "sh"]


def launch(program, prefix, folder, allowed, path, *more):
    """The job's exit code, the number of different records, and its stderr."""
    done = subprocess.run([*prefix, HOLDFAST, "run", "-q", "--allow-write", allowed, "-n", "4", program, path, *more], cwd=folder,
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120, check=False)
    with open(path) as file:
        return done.returncode, len(set(file)), done.stderr


def test():
    program = build("shared-pointer-places.c")
    home, case, scratch = map(os.path.abspath, ["home", "case", "scratch"])
    for folder in home, case, scratch:
        os.mkdir(folder)
    os.environ["HOME"] = home
    for prefix, folder, allowed in ([], home, home), (READ_ONLY, case, scratch):
        code, records, said = launch(program, prefix, folder, allowed, f"{allowed}/records")
        left = [name for name in os.listdir(allowed) if "mpi-file" in name]
        if (code, records, left) != (0, 40, []):
            bug(f"in {folder} the job ends with {code}, writes {records} of 40 records and leaves {left}: {said}")
    os.rename(f"{scratch}/records", path := f"{case}/records")
    code, _, said = launch(program, READ_ONLY, case, scratch, path, "read")
    if code == 0 or "MPI-IO needs" not in said:
        bug(f"with no folder to write in, the job ends with {code}: {said}")
    holds("all records arrive, or the job stops")


main(test)
