#!/usr/bin/env python3
# Bug M473. Expected to fail.
"""As attach-misses-renamed-folder.py, but the folder is moved out of the job's directory."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: renamed_from_outside(folder, "renaming-unseen", moves_out=True))
