#!/bin/sh
# Bug M133.
exec "$(dirname "$0")/mapped-input-needs-launcher.py" command
