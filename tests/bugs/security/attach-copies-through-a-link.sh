#!/bin/sh
# Bug X5.
exec "$(dirname "$0")/attach-trusts-forged-records.py" named
