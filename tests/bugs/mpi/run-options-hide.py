#!/usr/bin/env -S python3 -B
# Bug J11.
"""A `--hide` in HOLDFAST_RUN_OPTIONS must hide its path if that has a tilde or quotes, and be refused if it cannot."""
import os
import subprocess
from pathlib import Path

from harness import BIN, bug, build, holds, main


def test():
    program, home = build("run-options-hide.c"), Path("home").absolute()
    (notes := home / "my notes").mkdir(parents=True)
    (notes / "plan").write_text("private")
    (home / "run").mkdir()
    for options in "", "--hide ~", "--hide '~/my notes'", "--hide $HOME", "--hide misspelt":
        done = subprocess.run([f"{BIN}/mpiexec", "-n", "1", program, notes / "plan"], cwd=home / "run", stdin=subprocess.DEVNULL,
                              env=os.environ | {"HOME": str(home), "HOLDFAST_RUN_OPTIONS": options},
                              capture_output=True, text=True, timeout=120, check=False)
        if (done.returncode == 0, "private" in done.stdout) != (not options, not options):
            bug(f"with {options!r} the job ends with {done.returncode} and prints {done.stdout!r}: {done.stderr}")
    holds("the file is hidden, or the job is refused")


main(test)
