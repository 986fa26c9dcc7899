#!/usr/bin/env -S python3 -B
# Bug A13.
"""The job must hear of a failed write of the child that is the first to use a disk."""
import powercut as pc
from thin_disk import fail_write

pc.main(lambda lab: fail_write(lab, False, 'pclose(popen(words[2], "r"))', 1))
