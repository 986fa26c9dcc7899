#!/bin/sh
# Bug H10.
SOURCE=briefly_unsteady.c exec "$(dirname "$0")/check-excuses-results.sh"
