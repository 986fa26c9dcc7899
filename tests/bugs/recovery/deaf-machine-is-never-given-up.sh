#!/bin/bash
# Bug H5.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" deaf-machine-is-never-given-up "$@"
