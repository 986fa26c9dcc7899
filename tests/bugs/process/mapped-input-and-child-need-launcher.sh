#!/bin/sh
# Bug M133. Expected to fail.
exec "$(dirname "$0")/mapped-input-needs-launcher.py" child
