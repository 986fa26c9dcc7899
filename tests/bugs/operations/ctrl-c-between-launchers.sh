#!/bin/sh
# Bug A61.
script="$(dirname "$0")/ctrl-c-after-auto-restart-leaves-job.py"
"$script" SIGINT && exec "$script" SIGTERM
