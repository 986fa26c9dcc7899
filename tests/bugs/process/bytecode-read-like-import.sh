#!/bin/sh
# Bug M345. Expected to fail.
BETWEEN=nothing exec "$(dirname "$0")/early-bytecode-is-hidden.py"
