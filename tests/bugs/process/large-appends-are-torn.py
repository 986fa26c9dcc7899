#!/usr/bin/env -S python3 -B
# Bug V11.
"""An append of several megabytes must not be mixed with another rank's."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"appends-are-whole": "write"}))
