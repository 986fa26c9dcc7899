#!/bin/sh
# Bug M132.
exec "$(dirname "$0")/early-store-is-updated-twice.py" saved
