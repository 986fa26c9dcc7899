#!/usr/bin/env -S python3 -B
# Bug V2.
"""What a rank has written before a barrier must be there when another makes a name after it."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"outsider-reads": "file rename folder"}))
