#!/bin/bash
# Bug S90.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" holder-loses-power-during-a-rollback "$@"
