#!/usr/bin/env -S python3 -B
# Bug V1.
"""A rank's mapping must have what a living child has written before it set a flag in shared memory."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"mapping-follows-child": "spin"}))
