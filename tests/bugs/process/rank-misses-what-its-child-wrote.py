#!/usr/bin/env -S python3 -B
# Bug V1.
"""A rank that has looked at a file while its child ran must find what the child then wrote."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"rank-reads-child": "wait pipe mapping mapping-beside-shared-memory"}))
