#!/bin/sh
# Bug V210.
# A command must not start in the folder that has replaced its rank's working directory.
exec "$(dirname "$0")/file-oracle.py" 1799556509
