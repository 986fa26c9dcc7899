#!/bin/sh
# Bug A109.
exec "$(dirname "$0")/woken-child-and-each-next-writer.py" none
