#!/usr/bin/env python3
# Bug M472.
"""A link to a device, `sendfile` and other rare ways with files do what they do under MPICH. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"linked-device": 8, "copied": 631, "removed-folder": 3, "masked-command": 0,
                                            "renamed-mapping": 2}))
