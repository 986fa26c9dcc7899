#!/bin/bash
# Bug R6.
# The same as rebuild-splices-output.py, but nothing false is declared, and the job must also finish.
exec "$(dirname "$(readlink -f "$0")")/rebuild-splices-output.py" finish
