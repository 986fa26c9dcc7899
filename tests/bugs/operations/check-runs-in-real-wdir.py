#!/usr/bin/env python3
# Bug A177.
"""`check` runs in copies, and judges the files (P50). `--wdir ../case` names the folder that has the real restart file."""
from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int step = 0; step < 20; step++) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) put("restart", get("restart") + 1);
}
'''


def scenario(desk):
    case = "case" if CONTROL else "../case"
    (desk.work / case).mkdir()
    restart = desk.work / case / "restart"
    restart.write_text("1000\n")
    reply = desk.ask("check", "-n", 2, "--wdir", case, desk.build("model", SOURCE))
    said = reply.stdout + reply.stderr
    has_run = "while ranks and machines are lost" in said and " 0 files" not in said
    return has_run and restart.read_text() == "1000\n", f"the real restart file has {restart.read_text()!r}, after {said[-200:]!r}"


main(scenario)
