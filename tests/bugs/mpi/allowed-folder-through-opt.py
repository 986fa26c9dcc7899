#!/usr/bin/env python3
# Bug C30. Expected to fail.
"""A file that the job writes in a folder of --allow-write is read stale through a link in /opt."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HOLDFAST, Verdict, bug, build, cannot, holds, main

IN_OWN_MOUNTS = 'mount -t tmpfs none /opt || exit 77; ln -s "$0" /opt/scratch && exec "$@"'


def stale_reads(program, scratch, name):
    job = [HOLDFAST, "run", "-q", "--allow-write", scratch, "-n", "2", program, name]
    command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", IN_OWN_MOUNTS, scratch, *job]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        raise Verdict(77, "skipped: it needs a mount namespace")
    if done.returncode:
        cannot(f"by {name} it ends with {done.returncode}: {done.stderr[-200:]!r}")
    return int(done.stdout)


def test():
    scratch = os.path.abspath("scratch")
    os.mkdir(scratch)
    os.mkdir("job")
    os.chdir("job")
    # The program writes `state` in its directory.
    os.symlink(f"{scratch}/state", "state")
    program = build("directory-through-opt.c")
    if control := stale_reads(program, scratch, scratch):
        cannot(f"by the real path, {control} reads were stale")
    stale = stale_reads(program, scratch, "/opt/scratch")
    (bug if stale else holds)(f"{stale} of 200 reads were stale")


main(test)
