#!/usr/bin/env python3
# Bug O151.
"""The loader splits its lists at some characters. An installation whose path has one must say so, and start nothing."""
import shutil

from lab import check, main
from rig import HOLDFAST


def scenario(lab):
    ticker, folder = lab.build("ticker"), lab.folder / "plain"
    for name in "bin", "lib":
        (folder / name).mkdir(parents=True)
        for part in (HOLDFAST.parent.parent / name).iterdir():
            shutil.copy(part, folder / name) if part == HOLDFAST else (folder / name / part.name).symlink_to(part)
    for name in "my tools", "a:b", "a;b", "$LIB":
        folder = folder.rename(lab.folder / name)
        lab.holdfast = folder / "bin/holdfast"
        check(not lab.start("run", "-n", 2, ticker, 1, 0).ends(1, "a path with a space").printed(), "the program has run")


main(scenario)
