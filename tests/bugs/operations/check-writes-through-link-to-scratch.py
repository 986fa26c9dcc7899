#!/usr/bin/env python3
# Bug A52.
"""The job's `out` is a link to a scratch disk, and has the real run's restart file. `check` must leave that as it is, and must not
call a program safe whose result there differs in every run (P50, P11). --control makes `out` a plain folder.
"""
from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    for (int step = 0; step < 300; step++) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) put("out/restart", 300), put("new", 1), system("od -An -N8 -tx8 /dev/urandom > out/result");
}
'''


def scenario(desk):
    scratch, out = desk.root / "scratch", desk.work / "out"
    scratch.mkdir()
    out.mkdir() if CONTROL else out.symlink_to(scratch)
    (desk.work / "new").symlink_to(scratch / "new")
    (out / "restart").write_text("900000\n")
    ran = desk.ask("check", "-n", 2, "--allow-write", scratch, desk.build("model", SOURCE), seconds=300)
    step = (out / "restart").read_text().strip()
    return step == "900000" and "out/result" in ran.stdout, f"out/restart had 900000 and has {step}; code {ran.returncode}: {ran.stdout!r}"


main(scenario)
