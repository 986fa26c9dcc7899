#!/bin/sh
# Bug M132. Expected to fail.
exec "$(dirname "$0")/kept-store-is-updated-twice.py" update
