#!/usr/bin/env python3
# Bug E33.
"""A child that reads nothing takes nothing from a pipe, be that the launcher's (E30) or a script's."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'pclose(popen("true", "r"));')
    reader, writer = os.pipe()
    os.write(writer, b"outer")
    job = Job(cwd, "-n", 1, script(cwd, f"exec 3< <(echo inner)\n{program}\ncat <&3"), stdin=reader)
    code = job.wait()
    os.close(writer)
    found = (code, job.stdout, os.read(reader, 9))
    return found == (0, "inner\n", b"outer"), f"the code and what is left in the pipes are {found}"


main(test)
