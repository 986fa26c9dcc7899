#!/usr/bin/env -S python3 -B
# Bug V5.
"""A rank must find what another's child has written over its own bytes, at the same size."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"rank-reads-others-child": "pipe"}))
