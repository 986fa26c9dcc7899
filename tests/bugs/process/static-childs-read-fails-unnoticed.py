#!/usr/bin/env -S python3 -B
# Bug V40.
"""A static child must read its rank's descriptor, or the job must stop."""
from bare_children import beside_pipe
from harness import main

main(lambda folder: ((found := beside_pipe(folder, "static", "read")) in ("status 0", "stopped"), f"the read gave {found!r}"))
