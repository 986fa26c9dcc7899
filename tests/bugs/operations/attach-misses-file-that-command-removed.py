#!/usr/bin/env python3
# Bug A107.
"""A command outlives its launcher, and removes its own scratch files. `attach` must not take those for lost (P112)."""
import signal

from desk import PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { system(argv[1]), say("done"); }'
COMMAND = """mkdir $TMPDIR/folder; echo 1 | tee $TMPDIR/file $TMPDIR/folder/file; touch written
while ! test -e go; do sleep 0.05; done; rm -r $TMPDIR/file $TMPDIR/folder; touch removed"""


def scenario(desk):
    pool, model, codes = desk.found(), desk.build("model", SOURCE), []
    for number, options in enumerate([[], ["--tmp=rank"]], 1):
        job = desk.start("run", pool, "-n", 1, *options, model, COMMAND)
        job.until("the files", (desk.work / "written").exists)
        job.stop(signal.SIGTERM)
        (desk.work / "go").touch()
        need("their removal", (desk.work / "removed").exists)
        job = desk.start("attach", pool, number)
        codes.append(job.wait())
        for name in "written", "go", "removed":
            (desk.work / name).unlink()
    return codes == [0, 0], f"the codes are {codes}: {job.said(1)}"


main(scenario)
