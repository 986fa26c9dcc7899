#!/bin/sh
# Bug E100.
exec "$(dirname "$0")/script-lacks-rest-of-pipe.py" piped-job
