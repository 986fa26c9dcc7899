#!/bin/sh
# Bug R41.
UNSAVED=1 exec "$(dirname "$0")/early-actions-are-repeated.py"
