#!/bin/bash
# Bug H2. Expected to fail.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" halt-just-after-a-restore "$@"
