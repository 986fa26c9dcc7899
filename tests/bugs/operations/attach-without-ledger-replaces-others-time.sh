#!/bin/sh
# Bug V214. Expected to fail.
exec "$(dirname "$0")/attach-replaces-others-time.py" --without-ledger
