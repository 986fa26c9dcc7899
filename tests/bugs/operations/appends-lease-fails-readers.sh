#!/bin/sh
# Bug A143. Expected to fail.
exec "$(dirname "$0")/watchers-lease-fails-readers.py" append
