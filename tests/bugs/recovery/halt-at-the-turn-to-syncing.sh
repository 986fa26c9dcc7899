#!/bin/bash
# Bug H1. Expected to fail.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" halt-at-the-turn-to-syncing "$@"
