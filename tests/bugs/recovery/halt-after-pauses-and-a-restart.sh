#!/bin/bash
# Bug H101.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" halt-after-pauses-and-a-restart "$@"
