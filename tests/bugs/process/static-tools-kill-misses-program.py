#!/usr/bin/env python3
# Bug E8.
"""A bare SIGKILL from a script's static tool must end its program."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

TOOL = "#include <signal.h>\n#include <stdlib.h>\nint main(int argc, char **argv) { return kill(atoi(argv[1]), 9); }\n"


def test(folder):
    (folder / "tool.c").write_text(TOOL)
    subprocess.run(["gcc", "-static", "-o", "tool", "tool.c"], cwd=folder, check=True)
    cwd, program = fresh(folder, "run"), model(folder, 'put("running", ""), sleep(8), puts("alive");')
    job = Job(cwd, "-n", 1, script(cwd, f"{program} &\nuntil [ -e running ]; do sleep 0.05; done; ../tool $!; wait $!; echo $?"))
    return (job.wait(), job.stdout) == (137, "137\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
