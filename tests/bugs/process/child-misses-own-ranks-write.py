#!/usr/bin/env -S python3 -B
# Bug V3.
"""A child must find what its rank has written to a file that was opened after the child began."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"child-reads-rank": "pipe semaphore"}))
