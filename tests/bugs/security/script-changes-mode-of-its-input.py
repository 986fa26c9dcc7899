#!/usr/bin/env python3
# Bug G4.
"""`holdfast run ./job.sh < ~/inputs/deck`. The job may only read that file, so it must not change its mode, times or bytes.

The script names it as /dev/stdin. With --control it names it by its path."""
import sys

sys.dont_write_bytecode = True
from lab import *


def test(lab):
    lab.folder("home/inputs")
    deck = lab.file("home/inputs/deck", "input\n", 0o640)
    os.utime(deck, (1e9, 1e9))
    name = deck if "--control" in sys.argv else "/dev/stdin"
    lab.file("home/run/job.sh", f"#!/bin/sh\nchmod 666 {name}\ntouch -c {name}\necho more >> {name}\nexec {lab.probe} write done x\n", 0o755)
    text = lab.run("run", "-n", 1, "./job.sh", before=["sh", "-c", 'exec "$@" < "$0"', deck])
    need((lab.job / "done").exists(), "the job did not run: " + text[-300:])
    return (["the input now has mode 666"] * bool(deck.stat().st_mode & 2) + ["its time has changed"] * (deck.stat().st_mtime != 1e9)
            + ["its bytes have changed"] * (deck.read_text() != "input\n"))


main(test, "the input is unchanged")
