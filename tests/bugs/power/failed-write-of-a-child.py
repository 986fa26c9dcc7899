#!/usr/bin/env -S python3 -B
# Bug A13.
"""The launcher must hear of a child's failed write, although another program has first."""
import powercut as pc
from thin_disk import fail_write

pc.main(lambda lab: fail_write(lab, True, 'pclose(popen(words[2], "r"))', 1))
