#!/usr/bin/env -S python3 -B
# Bug I123. Expected to fail.
"""An alarm must end a loop without calls after as many turns in a replay."""
from unrecorded import check

check("computation")
