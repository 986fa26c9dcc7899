"""For the scripts of L400: a job whose set falls due while a child runs that has read a file, which is changed afterwards."""
from concurrent.futures import ThreadPoolExecutor
from harness import *

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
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
    // A set waits for a filter, so it could be taken just when the child has read the file.
    FILE *stream = rank == 1 ? popen("cat", "w") : NULL;
    for (int waits = 1; waits; usleep(10000)) {
        if (rank == 0) waits = access("../start", F_OK);
        MPI_Bcast(&waits, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) stream = popen(argv[2], "r");
    if (rank == 0 && (fscanf(stream, "%d", &value) != 1 || value != 1)) MPI_Abort(MPI_COMM_WORLD, 9);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        if (!strcmp(argv[1], "swap")) rename("older", "data");
        put("amid", "w"), pclose(stream), put("read", "w"), await("../change");
        if (!strcmp(argv[1], "remove")) fopen("data", "r+"), unlink("data");
        else if (!strcmp(argv[1], "replace")) put("new", "w"), rename("new", "data");
        else if (!strcmp(argv[1], "move")) rename("data", "moved");
        else if (!strcmp(argv[1], "command")) system("echo 3 >> data");
        else if (!strcmp(argv[1], "link")) link("data", "linked");
        else if (!strcmp(argv[1], "mode")) chmod("data", 0700), put("data", "a");
        else put("data", strcmp(argv[1], "rewrite") ? "a" : "w");
        put("changed", "w"), await("../end");
    } else {
        pclose(stream);
    }
    return MPI_Finalize();
}
"""
READS, UPDATES = "tail -n 1 data", "tail -n 1 <> data"


def fault(folder, program, way, reading):
    """A child that reads other contents makes the code 9."""
    top = fresh(folder, f"{way}-{reading == READS}")
    cwd, archive = fresh(top, "job"), top / "archive"
    (cwd / "data").write_text("1\n"), (cwd / "older").write_text("2\n")
    options = "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, program, way, f"{reading}; until [ -e ../leave ]; do sleep 0.05; done")
    job.until("the set is overdue", lambda: len(job.events("saved", rank=1)) > 1)
    (top / "start").touch()
    job.until("the child has read, and the filter is closed", (cwd / "read").exists)
    # Nothing else holds the set back now. The child stays, so that a set which does not wait for it has the time to show.
    deadline = time.monotonic() + 2
    job.until("a set has had its chance", lambda: job.events("archived") or time.monotonic() > deadline)
    is_early, made_at = bool(job.events("archived")), (cwd / "amid").stat().st_mtime_ns
    (top / "leave").touch()
    job.until_event("archived")
    (top / "change").touch()
    job.until("the file has changed", (cwd / "changed").exists)
    stop(job.process)
    command, place = [HOLDFAST, "restart", archive], dict(cwd=cwd, stdin=subprocess.DEVNULL, text=True)
    if way == "twice":
        (cwd / "changed").unlink()
        first = subprocess.Popen(command, **place, stderr=subprocess.DEVNULL, start_new_session=True)
        cleanups.append(lambda: stop(first))
        wait_for("the file has changed again", lambda: (cwd / "changed").exists() or first.poll() is not None)
        stop(first)
    (top / "end").touch()
    again = subprocess.run(command, **place, capture_output=True, timeout=60)
    # A set that is published amid the child must have been taken before it, and a restart from that makes `amid` anew.
    if is_early and not again.returncode and (cwd / "amid").stat().st_mtime_ns == made_at:
        return f"{way}, `{reading}`: a set was taken amid the child"
    return again.returncode and f"{way}, `{reading}`: `restart` exited with {again.returncode}: {again.stderr[-300:]}"


def check(folder, cases):
    """Each case has the way of the change, and the child's command."""
    (source := folder / "child.c").write_text(SOURCE)
    program = build(folder, source)
    with ThreadPoolExecutor(len(cases)) as threads:
        faults = list(filter(None, threads.map(lambda case: fault(folder, program, *case), cases)))
    return not faults, "; ".join(faults) or "each restart went on"
