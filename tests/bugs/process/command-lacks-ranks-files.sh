#!/bin/sh
# Bug E44. Expected to fail.
exec "$(dirname "$0")/command-lacks-ranks-descriptors.py" file
