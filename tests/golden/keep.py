#!/usr/bin/env -S python3 -B
"""Keeps data folders and an archive of a released format: HOLDFAST=ITS/bin/holdfast tests/golden/keep.py NUMBER

It prints the agents' ports, which etcd's folders name, for upgrade-keeps-data-folders.py."""
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "bugs/process"))
import harness
from harness import Job, Pool, cleanups, fresh, wait_for

SOURCE = r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(&count, &words);
    if (atoi(words[1]) < 0) raise(SIGSEGV);
    for (int step = 0; step < atoi(words[1]); step++) {
        FILE *steps = fopen("steps", "a");
        fprintf(steps, "%d\n", step), fclose(steps);
        printf("%d\n", step), fflush(stdout);
        usleep(100000), MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def copy_data_folders(pool, target, *left_out):
    def is_left_out(folder, names):
        return [it for it in names if it in left_out or (Path(folder) / it).is_socket()]

    for name in pool.ports:
        shutil.copytree(pool.folder / name, target / name, ignore=is_left_out)


def keep(number):
    root, golden = fresh(Path("/tmp"), f"golden{number}"), HERE / f"format-{number}"
    cleanups.append(lambda: shutil.rmtree(root))
    # The files name the build's folder.
    harness.HOLDFAST = shutil.copytree(harness.HOLDFAST.parents[1], root / "release", symlinks=True) / "bin/holdfast"
    work = fresh(root, "job")
    subprocess.run(["mpicc.mpich", "-O1", "-s", "-xc", "-o", work / "count", "-"], input=SOURCE, text=True, check=True)
    os.environ.clear()
    os.environ.update(PATH="/usr/bin:/bin", HOME=str(fresh(root, "home")))
    pool = Pool(root, 3, 1)
    assert Job(work, "--name", "finishes", "-n", 1, "./count", 3, pool=pool).wait() == 0
    assert Job(work, "--name", "crashes", "-n", 1, "./count", -1, pool=pool).wait() == 139
    (work / "steps").unlink()
    # An agent stores its history about once a second.
    time.sleep(3)
    copy_data_folders(pool, root / "idle")
    options = "--name", "runs", "--checkpoint-every", "1s", "--archive", root / "archive"
    job = Job(work, *options, "-n", 1, "./count", 100, pool=pool)
    wait_for("a set", lambda: job.events("archived"))
    time.sleep(2)
    job.process.kill()
    pool.close()
    copy_data_folders(pool, root / "live", "seats")
    # That is a whole build, too large to keep.
    (root / "archive/release.tar.lz4").unlink()
    for name, parts in ("data-folders", ["idle", "live"]), ("archive", ["archive", "job", "home"]):
        subprocess.run(["tar", "-cJf", golden / f"{name}.tar.xz", "-C", root, *parts], check=True)
    print(*pool.ports.values())


try:
    keep(int(sys.argv[1]))
finally:
    while cleanups:
        cleanups.pop()()
