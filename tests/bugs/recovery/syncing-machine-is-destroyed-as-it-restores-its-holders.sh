#!/bin/bash
# Bug S10.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" syncing-machine-is-destroyed-as-it-restores-its-holders "$@"
