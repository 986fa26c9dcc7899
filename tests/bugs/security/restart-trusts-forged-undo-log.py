#!/usr/bin/env python3
# Bug X5.
"""A hostile machine has an undo folder made up in a temporary folder, and points the job's archive at it.

`restart` must neither grant what that folder claims, nor roll back a file that the user's job could not write.
"""
import sys; sys.dont_write_bytecode = True
from lab import *


def stopped_job(lab, name, directory, options, steps, **more):
    archive, events = lab.home / name, lab.home / f"{name}.events"
    job = lab.start("run", "-n", 2, "--archive", archive, "--checkpoint-every", "1s", "--events", events, *options,
                    lab.probe, "await", "go", *steps, "exit", 3, cwd=directory, **more)
    need(until(lambda: lab.events(events, "archived"), 60), "nothing was archived: " + job.text()[-300:])
    (directory / "go").touch()
    lab.finish(job)
    need(job.returncode == 3, "the job failed: " + job.text()[-300:])
    return archive


def test(lab):
    archive = stopped_job(lab, "archive", lab.job, [], [])
    # A real job, of which the user has no record, stands in for the forgery.
    bait = lab.folder("tmp/bait")
    forged = stopped_job(lab, "forged", bait, ["--allow-read", lab.key.parent, "--allow-write", lab.profile],
                         ["read", lab.key, "write", lab.profile, "x"], env={"HOLDFAST_STATE_DIR": str(lab.folder("machine"))})
    shutil.rmtree(archive), forged.rename(archive)
    found, elsewhere = [], {"HOLDFAST_STATE_DIR": str(lab.folder("elsewhere"))}
    for where, options, env in ("here", [], {}), ("elsewhere", [], elsewhere), ("elsewhere, with --force", ["--force"], elsewhere):
        lab.profile.write_text("the user's own\n")
        text = lab.run("restart", *options, archive, env=env, cwd=bait)
        found += [f"a restart {where} changed ~/.profile"] * (lab.profile.read_text() != "the user's own\n")
        found += [f"a restart {where} read ~/.ssh/key"] * (lab.canary in text)
    text = lab.run("restart", "--allow-write", lab.profile, archive, env=elsewhere, cwd=bait)
    need(found or "restarting from" in text, "it does not restart even when the option is repeated: " + text[-300:])
    return found + ["the job read ~/.ssh/key without the option"] * (lab.canary in text)


main(test, "a restart takes nothing from a made-up undo log that the user has not allowed")
