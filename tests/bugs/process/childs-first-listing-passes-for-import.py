#!/usr/bin/env -S python3 -B
# Bug V6.
"""The listing of a Python child that has yet to search for a module must be compared too."""
import os
import sys

os.execv(script := f"{sys.path[0]}/childs-listing-passes-for-import.py", [script, "posix as os"])
