#!/usr/bin/env -S python3 -B
# Bug V64.
"""Where no lease tells, a file that a rank removes must also stay one for a program that only has it mapped."""
import os
import sys

os.execv(script := f"{sys.path[0]}/removed-file-is-split-without-leases.py", [script, "mapped"])
