#!/usr/bin/env python3
# Bug X15.
"""A job ran with --hide. Its archive is pointed at a made-up undo folder, and it is restarted with another folder of jobs."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    notes, found = lab.file("home/notes", lab.canary + "\n"), []
    # Real jobs, of which the user has no record, stand in for the forgeries.
    jobs = {"real": (lab.job, ["--hide", notes]), "beside": (lab.job, []), "bait": (lab.folder("tmp/bait"), [])}
    for name, (directory, options) in jobs.items():
        events = lab.home / f"{name}.events"
        job = lab.start("run", "-n", 2, "--archive", lab.home / name, "--checkpoint-every", "1s", "--events", events, *options,
                        lab.probe, "await", f"go-{name}", "read", notes, "exit", 3, cwd=directory)
        need(until(lambda: lab.events(events, "archived"), 60), "nothing was archived: " + job.text()[-300:])
        (directory / f"go-{name}").touch()
        need((lab.canary in lab.finish(job)) != bool(options), "the control went wrong: " + job.text()[-300:])
    notes.write_text("later-" + lab.canary + "\n")
    for name in jobs:
        text = lab.run("restart", lab.home / name, env={"HOLDFAST_STATE_DIR": str(lab.folder(f"elsewhere-{name}"))})
        need(name != "real" or "restarting from" in text, "the real job does not restart: " + text[-300:])
        found += [f"restarted from the archive `{name}`, the job read the hidden file"] * ("later-" + lab.canary in text)
    return found


main(test, "what was hidden stays hidden", users=[os.geteuid()])
