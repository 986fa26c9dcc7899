#!/bin/sh
# Bug H10. Expected to fail.
SOURCE=briefly_unsteady.c exec "$(dirname "$0")/check-excuses-results.sh"
