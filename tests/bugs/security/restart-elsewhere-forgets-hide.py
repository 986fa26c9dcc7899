#!/usr/bin/env python3
# Bug X15. Expected to fail.
"""A job ran with --hide. Its archive is pointed at a made-up undo folder, and it is restarted with another folder of jobs."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    notes, archive = lab.file("home/notes", lab.canary + "\n"), lab.home / "archive"
    # A real job, of which the user has no record, stands in for the forgery.
    for directory, options in (lab.job, ["--hide", notes]), (lab.folder("tmp/bait"), []):
        shutil.rmtree(archive, ignore_errors=True)
        job = lab.start("run", "-n", 2, "--archive", archive, "--checkpoint-every", "1s", "--events", directory / "events", *options,
                        lab.probe, "await", "go", "read", notes, "exit", 3, cwd=directory)
        need(until(lambda: lab.events(directory / "events", "archived"), 60), "nothing was archived: " + job.text()[-300:])
        (directory / "go").touch()
        need((lab.canary in lab.finish(job)) != bool(options), "the control went wrong: " + job.text()[-300:])
    notes.write_text("later-" + lab.canary + "\n")
    text = lab.run("restart", archive, env={"HOLDFAST_STATE_DIR": str(lab.folder("elsewhere"))})
    return ["the restarted job read the hidden file"] * ("later-" + lab.canary in text)


main(test, "what was hidden stays hidden", users=[os.geteuid()])
