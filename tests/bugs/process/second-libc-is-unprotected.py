#!/usr/bin/env -S python3 -B
# Bug I190.
"""A replay must not repeat what a plug-in of `dlmopen` has appended."""
from harness import main
from isolating import outlives_kill, verdict

main(lambda folder: verdict(outlives_kill(folder, [("dlmopen", "fopen"), ("dlmopen", "system")], may_stop=True)))
