#!/usr/bin/env -S python3 -B
# Bug V12.
"""Of two ranks that write to one file and then read it, at most one may find itself first."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"one-is-first": "append place"}))
