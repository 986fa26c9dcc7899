#!/bin/bash
# Bug S811.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" syncing-job-without-room-halts-though-all-are-back "$@"
