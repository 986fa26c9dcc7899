#!/usr/bin/env python3
# Bug L120.
"""A wrapper script prepares the next month once its program has ended or crashed. `restart` must undo that, and keep what the script
did before the program."""
from desk import PRELUDE, main

SCRIPT = '''#!/bin/sh
echo 1001 > forcing
"$@"
echo 1002 > forcing
mv state state.old
exit 3
'''
SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go"), put("result", get("forcing") + get("state"));
    if (!access("crash", F_OK)) abort();
}
'''


def scenario(desk):
    model, results = desk.build("model", SOURCE), []
    for ending in "exit", "crash":
        work = desk.work = desk.root / ending
        work.mkdir()
        for name, text in ("wrapper", SCRIPT), ("state", "50"), (ending, ""):
            (work / name).write_text(text)
        (work / "wrapper").chmod(0o755)
        archive = work.with_suffix(".archive")
        job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, "./wrapper", model)
        job.until("a set", lambda job=job: job.events("archived"))
        (work / "go").touch()
        if job.wait(120) is None or not (work / "state.old").exists():
            return False, f"the script has not ended: {job.said()}"
        (work / ending).unlink()
        again = desk.start("restart", archive)
        again.wait(120)
        results.append((int((work / "result").read_text()), (work / "state.old").exists()))
    return results == [(1051, False)] * 2, f"{results}; {again.said(2)}"


main(scenario)
