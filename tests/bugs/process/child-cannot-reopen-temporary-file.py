#!/usr/bin/env -S python3 -B
# Bug V41. Expected to fail.
"""A child must read its rank's written `tmpfile` as /dev/fd/N."""
import os
import sys

os.execv(script := f"{sys.path[0]}/child-hangs-on-temporary-file.py", [script, "goes-on"])
