#!/bin/sh
# Bug R12. Expected to fail.
exec "$(dirname "$0")/library-differs-between-machines.py" after-the-restore
