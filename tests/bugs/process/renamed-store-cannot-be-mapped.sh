#!/bin/sh
# Bug M131. Expected to fail.
exec "$(dirname "$0")/early-store-cannot-be-mapped.py" renamed
