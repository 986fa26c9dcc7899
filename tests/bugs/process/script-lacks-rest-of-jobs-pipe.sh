#!/bin/sh
# Bug E100. Expected to fail.
exec "$(dirname "$0")/script-lacks-rest-of-pipe.py" piped-job
