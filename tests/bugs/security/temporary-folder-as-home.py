#!/usr/bin/env python3
# Bug X112.
"""With `HOME=$TMPDIR`, as in build jobs and containers, the children of a job elsewhere can make temporary files."""
import sys
sys.dont_write_bytecode = True
from lab import *


def test(lab):
    text = lab.run("run", "-n", 1, lab.probe, "child", "mktemp && mktemp -d && echo worked; echo tried", env={"HOME": str(lab.tmp)})
    need("\ntried" in text, "the child did not run: " + text[-300:])
    return ["a rank's child was refused: " + text[-300:]] * ("\nworked" not in text)


main(test, "a temporary folder stays writable as a home folder")
