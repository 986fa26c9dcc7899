#!/bin/sh
# Bug M131. Expected to fail.
exec "$(dirname "$0")/kept-store-is-updated-twice.py" map
