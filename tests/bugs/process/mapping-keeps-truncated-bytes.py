#!/usr/bin/env -S python3 -B
# Bug V9.
"""A shared mapping must lose the bytes that are cut off its file."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"mapping-is-emptied": "open truncate other"}))
