#!/usr/bin/env -S python3 -B
# Bug I200. Expected to fail.
"""A library's constructor maps a file of counters for writing. The rank is killed."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
char *counters;
__attribute__((constructor)) static void begin(void) {
    int file = open("counters", O_RDWR | O_CREAT, 0644);
    if (!ftruncate(file, 1)) counters = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}
"""
PROGRAM = r"""#include "steps.h"
extern char *counters;
int main(void) { return MPI_Init(0, 0), hold(), *counters = '1', MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", library), fresh(folder, "run")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1h", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not CONTROL:
        job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(20), (cwd / "counters").read_text()
    return found == (0, "1"), f"the code and the file: {found}; {job.last_words()}"


main(test)
