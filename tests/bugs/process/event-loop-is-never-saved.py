#!/usr/bin/env -S python3 -B
# Bug T7.
"""A rank with an event loop must be saved and restored."""
from event_loop import check

check("time.sleep(0.01)")
