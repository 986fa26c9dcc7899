#!/bin/bash
# Bug K11.
# The same as notices-to-newcomers-lose-job.py, but a single replacement comes, after the notices.
exec "$(dirname "$(readlink -f "$0")")/notices-to-newcomers-lose-job.py" late
