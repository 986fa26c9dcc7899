#!/bin/sh
# Bug M132. Expected to fail.
exec "$(dirname "$0")/early-store-is-updated-twice.py" saved
