#!/bin/sh
# Bug L4. Expected to fail.
exec "$(dirname "$0")/local-outage-ends-job.py" sync
