#!/bin/sh
# Bug I1.
exec "$(dirname "$0")/checkpoint-cuts-wait-just-begun.py" refused
