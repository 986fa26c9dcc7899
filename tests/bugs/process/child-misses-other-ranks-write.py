#!/usr/bin/env -S python3 -B
# Bug V2.
"""A child must find what another rank has written before a barrier, however its own rank tells it."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"child-reads-other": "pipe thread socket signal semaphore"}))
