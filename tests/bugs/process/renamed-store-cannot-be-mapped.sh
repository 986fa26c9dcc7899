#!/bin/sh
# Bug M131.
exec "$(dirname "$0")/early-store-cannot-be-mapped.py" renamed
