#!/bin/bash
# Bug H100.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" third-image-on-a-lost-machine "$@"
