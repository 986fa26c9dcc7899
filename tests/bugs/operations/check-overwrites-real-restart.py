#!/usr/bin/env python3
# Bug A6.
"""`check` must not write to the original directory through a link with a whole path, nor by a whole path of its own."""
from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + 'static void model(char **argv) { if (!rank) put("output/restart", 200), fopen(argv[1], "w"), system(argv[2]); }'


def scenario(desk):
    restart = desk.work / "output.2027/restart"
    restart.parent.mkdir()
    restart.write_text("900000\n")
    (desk.work / "output").symlink_to(restart.parent)
    model = desk.build("model", SOURCE)
    check = desk.ask("check", "--allow-write", desk.root, "-n", 2, model, restart, f"echo 1 > {restart}", seconds=200)
    if "even undisturbed" in check.stdout + check.stderr:
        raise Missed(check.stdout + check.stderr)
    return restart.read_text() == "900000\n", f"the restart file has step {restart.read_text().strip()}"


main(scenario)
