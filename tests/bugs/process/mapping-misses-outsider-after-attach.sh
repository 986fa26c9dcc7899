#!/bin/sh
# Bug V211.
# A mapping must show what another program has written, also after `attach`.
exec "$(dirname "$0")/file-oracle.py" 1799557001
