#!/bin/sh
# Bug M46. Expected to fail.
exec "$(dirname "$0")/early-files-are-handed-over.py" database
