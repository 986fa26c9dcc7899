#!/usr/bin/env -S python3 -B
# Bug V13.
"""A rank that polls an open file must see a change, whatever it does between its polls."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"polls": "places heartbeat"}))
