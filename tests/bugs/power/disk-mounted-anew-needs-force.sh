#!/bin/sh
# Bug L821. Expected to fail.
exec "$(dirname "$0")/disk-fails-without-a-launcher.py" whole
