#!/bin/sh
# Bug E44.
exec "$(dirname "$0")/command-lacks-ranks-descriptors.py" file
