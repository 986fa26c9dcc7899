#!/usr/bin/env -S python3 -B
# Bug V20. Expected to fail.
"""A mapped input that the rank has removed beside one child must not keep another from running again."""
import os
import sys

os.execv(script := f"{sys.path[0]}/removed-input-bars-second-run.py", [script, "late"])
