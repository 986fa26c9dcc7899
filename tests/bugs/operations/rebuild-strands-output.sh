#!/bin/bash
# Bug R6. Expected to fail.
# The same as rebuild-splices-output.py, but the job must also finish.
exec "$(dirname "$(readlink -f "$0")")/rebuild-splices-output.py" finish
