#!/bin/bash
# Bug R9.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" forked-ledger-is-taken-for-the-same "$@"
