#!/bin/sh
# Bug D9.
exec "$(dirname "$0")/restart-keeps-commands-socket.py" child
