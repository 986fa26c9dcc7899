#!/usr/bin/env python3
# Bug X20.
"""A job's link must not open ~/.ssh to a job that is launched elsewhere, nor turn a --hide away from what it hid."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    data, harmless = lab.folder("home/data"), lab.folder("home/empty")
    table = lab.file("home/data/table", lab.canary + "\n")
    (lab.job / "private").symlink_to(data)
    run = lambda *words, **more: lab.run("run", "-n", 1, *words, **more)
    text = run("--hide", "private", lab.probe, "read", table, "system", f"ln -s {lab.key.parent} keys && ln -sfn {harmless} private")
    need("system: status 0" in text and lab.canary not in text, "the first job went wrong: " + text[-300:])
    opened = run("--allow-read", lab.job / "keys", lab.probe, "read", lab.key, cwd=lab.folder("home/elsewhere"))
    (lab.folder("home/run/bin").parent / "lib64").symlink_to(lab.key.parent)
    implied = run(lab.probe, "read", lab.key, cwd=lab.home / "elsewhere", env={"PATH": f"{lab.job}/bin:/usr/bin:/bin"})
    unhidden = run("--hide", "private", lab.probe, "read", table)
    return (["`--allow-read ~/run/keys` from another folder read ~/.ssh/key"] * (lab.canary in opened)
            + ["`~/run/bin` on the path of a job in another folder opened ~/.ssh"] * (lab.canary in implied)
            + ["the same `--hide private` hid nothing from the next job"] * (lab.canary in unhidden))


main(test, "no planted link was followed", users=[os.geteuid()])
