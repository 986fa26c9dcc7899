#!/bin/bash
# Bug K11.
# The same as notices-to-newcomers-lose-job.py, but the pool is rebuilt amid the notices, before the replacement comes.
exec "$(dirname "$(readlink -f "$0")")/notices-to-newcomers-lose-job.py" late rebuilt
