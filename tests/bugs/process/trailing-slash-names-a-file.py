#!/usr/bin/env -S python3 -B
# Bug V14.
"""No file or link may be made under a name that ends in a slash."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"refused": "slash"}))
