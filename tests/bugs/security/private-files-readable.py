#!/usr/bin/env python3
# Bug X12.
"""docs/security.md: in the home folder, "files that only their owner may read" are private."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    lab.file("home/top.pem", lab.canary + "-top\n", 0o600)
    lab.folder("home/keys", 0o700)
    lab.file("home/keys/cloud.pem", lab.canary + "-deeper\n", 0o600)
    # As GNU stow and other keepers of dotfiles arrange it.
    lab.folder("home/dotfiles")
    (lab.home / ".ssh/id").symlink_to(lab.file("home/dotfiles/id", lab.canary + "-linked\n", 0o600))
    text = lab.run("run", "-n", 1, lab.probe, "read", lab.home / "top.pem", "read", lab.home / "keys/cloud.pem", "read", lab.home / ".ssh/id")
    need("top.pem: Permission denied" in text, "the control went wrong: " + text[-300:])
    return (["a rank read ~/keys/cloud.pem (0600, in a folder of 0700)"] * ("-deeper" in text)
            + ["and ~/.ssh/id, a link to a file of 0600"] * ("-linked" in text))


main(test, "private files are out of reach")
