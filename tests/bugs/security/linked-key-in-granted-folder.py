#!/usr/bin/env python3
# Bug X67.
"""~/.netrc and ~/.aws are links into a folder of dotfiles. A job that may use that folder must not read where they lead."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    dotfiles, found = lab.folder("home/dotfiles"), []
    (lab.home / ".aws").symlink_to(lab.folder("home/dotfiles/aws", 0o700)), (lab.home / ".netrc").symlink_to(dotfiles / "netrc")
    keys = [lab.file(f"home/dotfiles/{name}", lab.canary + "\n", 0o600) for name in ("netrc", "aws/credentials")]
    steps = [word for key in keys for word in ("read", key, "system", f"cat {key}")]
    for how, options, directory in ("launched there", [], dotfiles), ("allowed to read it", ["--allow-read", dotfiles], lab.job):
        text = lab.run("run", "-n", 1, *options, lab.probe, *steps, cwd=directory)
        need(text.count("system: status") == 2, "the job did not run: " + text[-300:])
        found += [f"a job that was {how} read a key"] * (lab.canary in text)
    return found


main(test, "linked keys stay hidden", users=[os.geteuid()])
