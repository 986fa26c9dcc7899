#!/usr/bin/env python3
# Bug L400.
"""A child that a restart runs again may read a file that has been put back, however the job had changed it, and after a
second restart too. But if an older file had taken its name between the child's start and the set, the job must stop."""
import sys
import time
sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}
static void put(const char *name, const char *mode) {
    FILE *file = fopen(name, mode);
    fputs("3\n", file), fclose(file);
}
int main(int argc, char **argv) {
    int rank, value;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    // A set waits for a filter, so it is taken only once the child has read the file.
    FILE *stream = rank == 1 ? popen("cat", "w") : NULL;
    for (int waits = 1; waits; usleep(10000)) {
        if (rank == 0) waits = access("../start", F_OK);
        MPI_Bcast(&waits, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) stream = popen("tail -n 1 data; until [ -e ../end ]; do sleep 0.05; done", "r");
    if (rank == 0 && (fscanf(stream, "%d", &value) != 1 || value != 1)) MPI_Abort(MPI_COMM_WORLD, 9);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        if (!strcmp(argv[1], "swap")) rename("older", "data");
        pclose(stream), await("../change");
        if (!strcmp(argv[1], "remove")) fopen("data", "r+"), unlink("data");
        else if (!strcmp(argv[1], "replace")) put("new", "w"), rename("new", "data");
        else if (!strcmp(argv[1], "move")) rename("data", "moved");
        else if (!strcmp(argv[1], "command")) system("echo 3 >> data");
        else put("data", "a");
        put("changed", "w"), await("../end");
    } else {
        pclose(stream);
    }
    return MPI_Finalize();
}
"""
WAYS = "remove", "replace", "move", "command", "twice", "swap"


def fault(folder, program, way):
    top = fresh(folder, way)
    cwd, archive = fresh(top, "job"), top / "archive"
    (cwd / "data").write_text("1\n"), (cwd / "older").write_text("2\n")
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, program, way)
    job.until("the set is overdue", lambda: len(job.events("saved", rank=1)) > 2)
    (top / "start").touch()
    deadline = time.monotonic() + 10
    job.until("a set", lambda: job.events("archived") or time.monotonic() > deadline)
    if not job.events("archived"):
        # A set is given up if it meets a rank's next checkpoint, and the child bars another.
        return print(f"{way}: no set was taken")
    generation = job.events("archived")[-1]["generation"]
    (top / "change").touch()
    job.until("the file has changed", (cwd / "changed").exists)
    stop(job.process)
    command, place = [HOLDFAST, "restart", archive], dict(cwd=cwd, stdin=subprocess.DEVNULL)
    if way == "twice":
        (cwd / "changed").unlink()
        first = subprocess.Popen(command, **place, stderr=subprocess.DEVNULL, start_new_session=True)
        cleanups.append(lambda: stop(first))
        wait_for("the file has changed again", lambda: (cwd / "changed").exists() or first.poll() is not None, 40)
        stop(first)
    (top / "end").touch()
    again = subprocess.run(command, **place, capture_output=True, text=True, timeout=60)
    # The first restart may have taken a set after its own change. A child that reads other contents makes the code 9.
    may_stop = way == "swap" or f"from generation {generation} " not in again.stderr
    if again.returncode and not (may_stop and again.returncode == 1 and "which it reads, has changed" in again.stderr):
        return f"{way}: `restart` exited with {again.returncode}: {again.stderr[-300:]}"


def test(folder):
    (source := folder / "child.c").write_text(SOURCE)
    program = build(folder, source)
    with ThreadPoolExecutor(len(WAYS)) as threads:
        faults = list(filter(None, threads.map(lambda way: fault(folder, program, way), WAYS)))
    return not faults, "; ".join(faults) or "each restart went on, unless it had to stop"


main(test)
