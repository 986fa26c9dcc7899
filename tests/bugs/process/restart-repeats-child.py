#!/usr/bin/env python3
# Bug M12.
"""`restart` must take back what a child has changed, with or without the library, and a child that has changed nothing must not stop it."""
import sys
sys.dont_write_bytecode = True
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) {
    for (int waits = 1; waits;) usleep(20000), waits = access(name, F_OK) == 0, MPI_Bcast(&waits, 1, MPI_INT, 0, MPI_COMM_WORLD);
}
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    await("before");
    if (rank == 0 && pclose(popen(argv[1], "r"))) return 1;
    FILE *done = rank == 0 ? fopen("done", "w") : NULL;
    if (done) fputs("done", done), fclose(done);
    await("after");
    return MPI_Finalize();
}
"""


def restarted(folder, program, name, command):
    cwd, archive = fresh(folder, name), folder / f"{name}-archive"
    (cwd / "before").touch(), (cwd / "after").touch()
    for old in ("removed", "moved", "count", "reopened"):
        (cwd / old).write_text("1")
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, program, command)
    job.until_event("archived")
    (cwd / "before").unlink()
    job.until("the child has ended", (cwd / "done").exists)
    stop(job.process)
    (cwd / "after").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    return again, cwd


def test(folder):
    (source := folder / "child.c").write_text(SOURCE)
    program = build(folder, source)
    name = sys.argv[1] if sys.argv[1:] else "ran"
    others = "rm removed && env -i mkdir made && env -i mv moved made && echo $(($(cat count) + 1)) > new && cat new > count"
    others += " && exec 5< reopened && printf 2 >> /dev/fd/5"
    again, cwd = restarted(folder, program, "appends", f"echo line >> {name} && {others}")
    ran = [(cwd / it).read_text() for it in (name, "made/moved", "count", "reopened")]
    if ran != ["line\n", "1", "2\n", "12"] or again.returncode != 0:
        return False, f"`restart` exited with {again.returncode}, and the file has {ran!r}: {again.stderr[-300:]}"
    again, _ = restarted(folder, program, "harmless", "true")
    return again.returncode == 0, f"after a harmless child `restart` exited with {again.returncode}: {again.stderr[-300:]}"


main(test)
