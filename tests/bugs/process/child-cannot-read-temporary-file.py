#!/usr/bin/env -S python3 -B
# Bug M340. Expected to fail.
"""A child must be able to read its rank's descriptor of a `tmpfile` that is at its end."""
from bare_children import beside_pipe
from harness import main

main(lambda folder: ((found := beside_pipe(folder, "bare", "read")) == "status 0", f"the read gave {found!r}"))
