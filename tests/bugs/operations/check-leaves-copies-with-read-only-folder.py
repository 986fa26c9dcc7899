#!/usr/bin/env python3
# Bug A56.
"""A user other than root checks a safe program whose inputs lie in a read-only folder, as after `chmod -R a-w inputs`.
No copy of the directory may be left beside it (P50, P124). --control leaves the folder writable.
"""
import subprocess

from desk import CONTROL, PRELUDE, Missed, heed_modes, main

SOURCE = PRELUDE + "static void model(char **argv) { for (int step = 0; step < 300; step++) usleep(10000), MPI_Barrier(MPI_COMM_WORLD); }"


def scenario(desk):
    (desk.work / "inputs").mkdir()
    (desk.work / "inputs/grid").write_text("grid")
    (desk.work / "inputs").chmod(0o755 if CONTROL else 0o555)
    ran = desk.ask("check", "-n", 2, desk.build("model", SOURCE), seconds=300)
    left = list(desk.root.glob("*holdfast-check-*/**/grid"))
    subprocess.run(["chmod", "-R", "u+w", desk.root], check=True)
    if ran.returncode:
        raise Missed(ran.stdout + ran.stderr)
    return not left, f"code 0, and {len(left)} copies of the inputs are left"


heed_modes()
main(scenario)
