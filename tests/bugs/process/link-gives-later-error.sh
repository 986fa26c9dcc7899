#!/bin/sh
# Bug V60.
# `link` must give the error of its old name before that of its new one.
exec "$(dirname "$0")/file-oracle.py" 1799556636
