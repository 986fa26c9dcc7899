#!/bin/sh
# Bug O20.
exec "$(dirname "$0")/slurm-agent-keeps-ended-pool.py" early
