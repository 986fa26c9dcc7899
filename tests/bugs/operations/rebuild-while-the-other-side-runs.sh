#!/bin/bash
# Bug S5. Expected to fail.
# The same as rebuild-wipes-copies.py, but the three machines have a copy of every rank, and so run the job on.
exec "$(dirname "$(readlink -f "$0")")/rebuild-wipes-copies.py" five
