#!/bin/sh
# Bug M132.
exec "$(dirname "$0")/kept-store-is-updated-twice.py" update
