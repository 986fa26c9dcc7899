"""Programs and job scripts of a few lines, which a test gives as text."""
import contextlib
import resource
import subprocess
from pathlib import Path

from harness import build, cleanups

FRAME = r"""#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
void put(const char *path, const char *text) { FILE *file = fopen(path, "w"); fputs(text, file); fclose(file); }
void await(const char *path) { while (access(path, F_OK)) usleep(20000); }
void await_end(const char *process) { while (getpgid(atoi(process)) > 0) usleep(20000); }
void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
long sum(FILE *input) { long value, all = 0; while (fscanf(input, "%ld", &value) == 1) all += value; return all; }
BEFORE
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    BODY
    return MPI_Finalize();
}
"""


def model(folder, body, before="", name="model"):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    (source := folder / f"{name}.c").write_text(FRAME.replace("BEFORE", before).replace("BODY", body))
    return build(folder, source)


def script(cwd, text):
    (path := cwd / "job.sh").write_text(f"#!/bin/bash\n{text}\n")
    path.chmod(0o755)
    return path


def running(program, name=""):
    """The ids of the program's living processes whose names begin so."""
    found = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_bytes().startswith(name.encode()) and bytes(program) in (process / "cmdline").read_bytes():
                found.add(int(process.name))
    return found


class Cue(subprocess.Popen):
    """A process for `await_end`. That needs no launcher once the rank has its own id, which a `getpid()` beforehand claims there."""

    def __init__(self):
        super().__init__(["cat"], stdin=subprocess.PIPE)
        cleanups.append(self.give)

    def give(self):
        self.kill()
        self.wait()
