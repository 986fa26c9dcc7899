#!/bin/bash
# Bug S5.
# The same as rebuild-wipes-copies.py, with a program whose determinant logs grow up to the cut.
exec "$(dirname "$(readlink -f "$0")")/rebuild-wipes-copies.py" chain
