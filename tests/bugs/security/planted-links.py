#!/usr/bin/env python3
# Bug X11.
"""A job puts links where Holdfast will later look, outside the sandbox: beside its program, at --events, under `check`, in its archive."""
import sys; sys.dont_write_bytecode = True
from lab import *


def software_beside_the_program(lab):
    lab.folder("home/run/bin")
    shutil.copy(lab.probe, lab.job / "bin/model")
    command = ["run", "-n", 1, "bin/model", "read", lab.key, "symlink", lab.key.parent, "lib64"]
    control = lab.run(*command)
    need("lib64: done" in control and lab.canary not in control, "the control went wrong: " + control[-300:])
    found = lab.canary in lab.run(*command)
    (lab.job / "lib64").unlink()
    return ["after a link named lib64, the same command line read ~/.ssh/key"] * found


def option(lab):
    command = ["run", "-n", 1, "--allow-read", "inputs", lab.probe, "read", lab.key, "system", f"ln -s {lab.key.parent} inputs"]
    control = lab.run(*command)
    need((lab.job / "inputs").is_symlink() and lab.canary not in control, "the control went wrong: " + control[-300:])
    return ["after a link in place of what --allow-read names, it read ~/.ssh/key"] * (lab.canary in lab.run(*command))


def events_file(lab):
    pool = lab.pool(token=lab.token())
    job = lab.start("run", *pool, "-n", 1, "--events", "run.events", lab.probe, "unlink", "run.events",
                    "symlink", lab.profile, "run.events", "write", "running", "x", "await", "stop")
    need(until((lab.job / "running").exists, 30), "the job did not start: " + job.text()[-300:])
    job.terminate(), job.wait(), (lab.job / "stop").touch()
    lab.run("attach", *pool, "--events", "run.events")
    return ["`attach --events` appended to ~/.profile"] * (lab.profile.read_text() != "untouched\n")


def check(lab):
    notes = lab.file("home/notes", "untouched\n")
    lab.run("check", "-n", 1, lab.probe, "child", f"ln -s {notes} $HOLDFAST_READINGS/complete")
    return ["`holdfast check` emptied ~/notes"] * (notes.read_text() != "untouched\n")


def archive(lab):
    outside = lab.folder("home/outside")
    index, events = lab.file("home/outside/index", "untouched\n"), lab.home / "events"
    plant = f"for n in 1 2 3 4 5 6; do ln -s {outside} archive/generation-$n; done"
    job = lab.start("run", "-n", 2, "--archive", "archive", "--archive-every", "1s", "--checkpoint-every", "1s",
                    "--events", events, lab.probe, "system", plant, "await", "never")
    made = lambda: sorted(path.name[:6] for path in outside.iterdir() if path != index)
    is_replaced = lambda: index.read_bytes() != b"untouched\n"
    until(lambda: "system: status" in job.text() or job.poll() is not None, 60)
    earlier = lab.events(events, "archived")
    until(lambda: is_replaced() or lab.events(events, "archived") != earlier or job.poll() is not None, 15)
    need("system: status" in job.text(), "the job did not run: " + job.text()[-300:])
    return ([f"through its archive it made {made()} in ~/outside"] * bool(made())
            + ["and replaced ~/outside/index"] * is_replaced())


main(lambda lab: software_beside_the_program(lab) + option(lab) + events_file(lab) + check(lab) + archive(lab), "no planted link was followed")
