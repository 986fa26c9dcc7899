#!/usr/bin/env -S python3 -B
# Bug C1.
"""A replay that differs names the place in the program: of a message, or of a clock's reading."""
import re
import subprocess

from harness import build, main
from own_environment import through_a_loss


def test(folder):
    program = build(folder, "own_environment.cpp", "-g", "-rdynamic")
    for mode, function in (("load", "send_load"), ("clock", "main")):
        job = through_a_loss(folder, program, mode, every="1h")
        place = re.search(rf"not deterministic.* from own_environment\+(0x\w+) \({function}\) < ", job.stderr)
        if not place or not subprocess.check_output(["addr2line", "-fe", program, place[1]], text=True).startswith(function):
            return False, f"{mode}: {job.last_words()}"
        print(job.last_words())
    return True, "both name their functions"


main(test)
