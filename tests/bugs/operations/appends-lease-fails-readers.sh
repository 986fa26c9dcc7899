#!/bin/sh
# Bug A143.
exec "$(dirname "$0")/watchers-lease-fails-readers.py" append
