#!/usr/bin/env -S python3 -B
# Bug V141.
"""A rank's `lockf` must exclude other programs, also if its script has a `flock` on that file."""
import fcntl

from harness import Job, build, fresh, main

TEXT = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int c, char **v) {
    char count;
    MPI_Init(&c, &v);
    int file = open("counter", O_RDWR);
    if (lockf(file, F_LOCK, 0) || read(file, &count, 1) != 1) return 3;
    puts("locked"), fflush(stdout), count++;
    while (access("go", F_OK)) usleep(5000);
    return pwrite(file, &count, 1, 0) != 1 || close(file) || MPI_Finalize();
}
"""


def add_one(path):
    with open(path, "r+") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return False
        count = int(file.read())
        file.seek(0), file.write(str(count + 1))
    return True


def test(folder):
    (folder / "model.c").write_text(TEXT)
    model, results = build(folder, folder / "model.c"), []
    for stock in (True, False):
        cwd = fresh(folder, f"job{stock}")
        (counter := cwd / "counter").write_text("0")
        (cwd / "run.sh").write_text(f"exec 9< counter; flock -s 9; exec {model}\n")
        job = Job(cwd, "-n", 1, "sh", "run.sh", stock=stock)
        job.until("the lock", lambda job=job: "locked" in job.stdout)
        got_in = add_one(counter)
        (cwd / "go").touch()
        code = job.wait()
        got_in or add_one(counter)
        results.append(f"code {code}, count {counter.read_text()}, {1 + got_in} holder(s)")
    return results[0] == results[1], f"MPICH: {results[0]}; Holdfast: {results[1]}"


main(test)
