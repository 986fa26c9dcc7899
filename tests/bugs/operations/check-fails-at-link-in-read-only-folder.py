#!/usr/bin/env python3
# Bug A41.
"""The bug: `check` gives 1 for a sound program if a read-only folder has a link with a whole path into the directory."""
from desk import CONTROL, PRELUDE, heed_modes, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int step = 0; step < 150; step++) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) put("out", get("inputs/mesh"));
}
'''


def scenario(desk):
    inputs = desk.work / "inputs"
    inputs.mkdir()
    (inputs / "mesh-2").write_text("7")
    (inputs / "mesh").symlink_to(inputs / "mesh-2")
    inputs.chmod(0o755 if CONTROL else 0o555)
    reply = desk.ask("check", "-n", 2, desk.build("model", SOURCE))
    for folder in desk.root.rglob("inputs"):
        folder.chmod(0o755)
    return "ranks and machines are lost" in reply.stderr, f"code {reply.returncode}: {reply.stdout[:60] or reply.stderr[-200:]}"


heed_modes()
main(scenario)
