#!/bin/sh
# Bug L112.
# Needs an idle machine, since 200,000 logged calls amid a timer of 50 microseconds must end within a limit.
exec "$(dirname "$0")/command-calls-interrupted.py" storm
