#!/usr/bin/env -S python3 -B
# Bug V15.
"""`fchmodat` and `faccessat` must heed `AT_SYMLINK_NOFOLLOW`."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"refused": "link"}))
