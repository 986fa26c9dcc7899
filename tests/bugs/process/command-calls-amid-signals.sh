#!/bin/sh
# Bug L112. Expected to fail.
exec "$(dirname "$0")/command-calls-interrupted.py" storm
