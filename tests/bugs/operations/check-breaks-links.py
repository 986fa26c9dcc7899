#!/usr/bin/env python3
# Bug A80.
"""`check` must call a safe program safe beside links to its parent, to its TMPDIR, and to a folder from which `..` is used."""
from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (get("out/grid") != 42 || get("out/../grid") != 42) exit(7);
    for (int step = 0; step < 300; step++) MPI_Wtime(), usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
}
'''


def scenario(desk):
    (out := desk.root / "scratch/out").mkdir(parents=True)
    (out.parent / "grid").write_text("42\n")
    (out / "grid").symlink_to("../grid")
    for name, target in {"out": out, "top": "..", "tmp": desk.env["TMPDIR"]}.items():
        (desk.work / name).symlink_to(target)
    ran = desk.ask("check", "-n", 2, "--allow-write", out, desk.build("model", SOURCE), seconds=300)
    return ran.returncode == 0, f"code {ran.returncode}: {ran.stdout or ran.stderr!r}"


main(scenario)
