#!/bin/bash
# Bug S11.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" restart-without-room-for-own-copies "$@"
