#!/bin/bash
# Bug T14.
# Needs idle cores, since a wait takes over a third of its limit beside others.
# The same as hung-mount-is-told.py, but the mount hangs for good.
exec "$(dirname "$(readlink -f "$0")")/hung-mount-is-told.py" lasting
