#!/usr/bin/env -S python3 -B
# Bug M12. Expected to fail.
"""The job of `discarded-writes-differ.py` should go on, and not only stop."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("discarded-writes-differ.py")), {"MUST_GO_ON": True})
