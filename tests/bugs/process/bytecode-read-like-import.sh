#!/bin/sh
# Bug M345.
BETWEEN=nothing exec "$(dirname "$0")/early-bytecode-is-hidden.py"
