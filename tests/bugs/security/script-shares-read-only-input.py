#!/usr/bin/env -S python3 -B
# Bug G4.
"""The user's shell and a script read on from each other in a stdin that the job cannot change, also if that is private."""
from lab import main


def test(lab):
    lab.folder("home/inputs")
    lab.file("home/run/job.sh", f'#!/bin/sh\nchmod 666 /dev/stdin\nread line\necho "script $line $(head -1 /dev/stdin)"\nexec {lab.probe}\n', 0o755)
    wrong = []
    for mode in 0o644, 0o600:
        deck = lab.file("home/inputs/deck", "one\ntwo\nthree\n", mode)
        shell = ["sh", "-c", '{ read line; "$@"; read line; echo "shell $line"; } < "$0"', deck]
        text = lab.run("run", "-n", 1, "./job.sh", before=shell)
        wrong += [text[-400:]] * (not {"script two one", "shell three"} <= set(text.splitlines()))
        wrong += [f"an input of mode {mode:o} has another now"] * (deck.stat().st_mode & 0o777 != mode)
    return wrong


main(test, "each line was read once, and the input is unchanged")
