#!/usr/bin/env -S python3 -B
# Bug V144.
"""`restart` must undo a store to a mapping of the rank's open file, also if the child is static and position-independent."""
from bare_children import count_after_restart
from harness import main

main(lambda folder: ((count := count_after_restart(folder, "static-pie")) == "0001", f"the count is {count}"))
