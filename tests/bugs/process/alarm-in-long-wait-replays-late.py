#!/usr/bin/env -S python3 -B
# Bug I10. Expected to fail.
"""An alarm amid a long wait for another thread must replay before the end of that wait, however short it is then."""
from unrecorded import check

check("join")
