#!/bin/sh
# Bug V214.
exec "$(dirname "$0")/attach-replaces-others-time.py" --without-ledger
