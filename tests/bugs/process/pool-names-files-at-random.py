#!/usr/bin/env -S python3 -B
# Bug T7. Expected to fail.
"""A rank must replay although its pool of threads gives files random names for a moment."""
from event_loop import check

check("name = uuid.uuid4().hex; open(name, 'w').close(); os.replace(name, 'chunk')")
