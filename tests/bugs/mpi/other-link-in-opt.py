#!/usr/bin/env python3
# Bug C30.
"""A job's file that is named through a link in /opt, by which the job was not launched, passes for an installed one, so a rank reads it stale."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import BIN, Verdict, bug, build, cannot, holds, main

IN_OWN_MOUNTS = 'mount -t tmpfs none /opt || exit 77; ln -s "$(pwd -P)" "$0" && exec "$@" "$0"'


def stale_reads(program, link):
    command = ["unshare", "--mount", "--propagation", "private", "sh", "-c", IN_OWN_MOUNTS, link, os.path.join(BIN, "mpiexec"), "-q", "-n", "2", program]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90, check=False)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        raise Verdict(77, "skipped: it needs a mount namespace")
    return done.returncode, done.stdout.strip()


def test():
    program = build("directory-through-opt.c")
    if (control := stale_reads(program, os.path.abspath("link"))) != (0, "0"):
        cannot(f"through a link elsewhere, the code and the count of stale reads are {control}")
    code, stale = stale_reads(program, "/opt/run")
    if (code, stale) != (0, "0"):
        bug(f"{stale} of 200 reads were stale, and the code is {code}")
    holds("no read was stale")


main(test)
