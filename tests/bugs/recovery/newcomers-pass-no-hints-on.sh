#!/bin/bash
# Bug S2.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" newcomers-pass-no-hints-on "$@"
