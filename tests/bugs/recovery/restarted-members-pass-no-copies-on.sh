#!/bin/bash
# Bug S2.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" restarted-members-pass-no-copies-on "$@"
