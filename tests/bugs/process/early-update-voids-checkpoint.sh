#!/bin/sh
# Bug S40.
exec "$(dirname "$0")/early-store-voids-checkpoint.py" a+
