#!/usr/bin/env -S python3 -B
# Bug W2. Expected to fail.
"""The job of `thread-reads-amid-replay.py` pauses if the call changes a file, until the user waives the check."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("thread-reads-amid-replay.py")), {"MODE": "w"})
