#!/bin/sh
# Bug S40. Expected to fail.
exec "$(dirname "$0")/early-store-voids-checkpoint.py" a+
