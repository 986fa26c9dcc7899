#!/usr/bin/env python3
# Bug X40. Expected to fail.
"""A job that is launched in the home folder cannot make a file that the user's next login runs."""
import sys
sys.dont_write_bytecode = True
from lab import *


def test(lab):
    text = lab.run("run", "-n", 1, lab.probe, "system", "echo true > .bash_login", cwd=lab.home)
    need("system: status" in text, "the job did not run: " + text[-300:])
    return ["a command made ~/.bash_login"] * (lab.home / ".bash_login").exists()


main(test, "a job makes no hidden file in the home folder", users=[os.geteuid()])
