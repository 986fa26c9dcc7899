#!/usr/bin/env -S python3 -B
# Bug V7.
"""A replay must not read another old file because a link or a folder on the way has changed."""
from harness import main
from second_look import stops_or_repeats

LOOKS = ["raw", "cat current/input", "cd current; cat input"]
CHANGED = [(look, change) for look in LOOKS for change in ("ln -sfn new current", "mv old older; mv new old; touch old/more")]
UNCHANGED = [(look, "touch other old/more") for look in LOOKS[1:]] + [("raw", "touch other")]

main(lambda folder: stops_or_repeats(folder, CHANGED, UNCHANGED))
