#!/bin/sh
# Bug A201.
exec "$(dirname "$0")/child-lives-beside-second-run.py" linked
