#!/bin/sh
# Bug L112.
exec "$(dirname "$0")/command-calls-interrupted.py" storm
