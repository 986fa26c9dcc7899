#!/usr/bin/env -S python3 -B
# Bug I185.
"""A command that a library's constructor starts must not take the rank's place."""
from subprocess import run

from harness import Job, build, fresh, main

PROGRAM = "#include <mpi.h>\nextern int status;\nint main(void) { return MPI_Init(0, 0), MPI_Finalize(), status; }\n"
LIBRARY = "#include <stdio.h>\n#include <stdlib.h>\nint status;\n__attribute__((constructor)) static void begin(void) { status = %s; }\n"


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    found = []
    for name, call in ("system", 'system("echo ran >> log")'), ("popen", 'pclose(popen("echo ran >> log", "r"))'):
        run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "libearly.so"], input=LIBRARY % call, text=True, check=True)
        job = Job(fresh(folder, name), "-n", 1, build(folder, folder / "model.c", folder / "libearly.so"))
        found.append((job.wait(), (job.cwd / "log").exists() and (job.cwd / "log").read_text()))
    return found == [(0, "ran\n")] * 2, f"the codes and the logs: {found}"


main(test)
