#!/bin/sh
# Bug G31. Expected to fail.
exec "$(dirname "$0")/large-home-closes-neighbours.py" later
