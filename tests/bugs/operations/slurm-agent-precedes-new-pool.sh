#!/bin/sh
# Bug O20. Expected to fail.
exec "$(dirname "$0")/slurm-agent-keeps-ended-pool.py" late
