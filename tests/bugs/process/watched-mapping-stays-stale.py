#!/usr/bin/env -S python3 -B
# Bug M40. Expected to fail.
"""A rank that only watches its mapping must come to see another rank's write."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"watches": "mapping"}))
