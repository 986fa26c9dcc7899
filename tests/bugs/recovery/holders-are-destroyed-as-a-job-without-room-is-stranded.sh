#!/bin/bash
# Bug S16.
# The script of this name in scenarios.rs.
exec "$(dirname "$(readlink -f "$0")")/simulate.sh" holders-are-destroyed-as-a-job-without-room-is-stranded "$@"
