#!/usr/bin/env -S python3 -B
# Bug A13.
"""The launcher must hear of a command's failed write, although another program has first."""
import powercut as pc
from thin_disk import fail_write

pc.main(lambda lab: fail_write(lab, True, "system(words[2])", 75))
