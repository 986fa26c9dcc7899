#!/usr/bin/env -S python3 -B
# Bug F1.
"""The job itself changes a read-only input that it has read: a command edits it, or a rank removes it and another launcher takes over.
A replay must need nobody. If the job pauses instead, this does as it asks, and reports whether the result is still right."""
import time

from harness import Job, Pool, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void show(void) {
    char byte;
    int file = open("input", O_RDONLY);
    printf("%c\n", pread(file, &byte, 1, 1 << 20) == 1 ? byte : '-'), fflush(stdout), close(file);
}
int main(int argc, char **argv) {
    MPI_Init(0, 0), show();
    if (*argv[1] == 'r' ? unlink("input") : system("chmod u+w input; cat next >input")) return 3;
    for (show(); access("../go", F_OK);) usleep(10000);
    return show(), MPI_Finalize();
}
"""
OLD, NEW = b"a" * (2 << 20), b"b" * (2 << 20)


def fault(top, pool, program, right):
    cwd = fresh(top, "run")
    (cwd / "next").write_bytes(NEW), (cwd / "input").write_bytes(OLD), (cwd / "input").chmod(0o444)
    # An input is older than the launch.
    time.sleep(0.1)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", program, top.name, pool=pool)
    job.until("the input has changed", lambda: len(job.stdout.split()) == 2)
    if top.name == "removed":
        job.attach(pool)
    job.kill_rank(0), (top / "go").touch()
    job.until("an end or a pause", lambda: job.process.poll() is not None or "read-only input" in job.stderr)
    if has_paused := "read-only input" in job.stderr:
        (cwd / "input").write_bytes(OLD)
    code, read = job.wait(), "".join(job.stdout.split())
    return (has_paused or code != 0 or read != right) and f"{top.name}: paused {has_paused}, code {code}, read {read} for {right}"


def test(folder):
    (folder / "reader.c").write_text(SOURCE)
    program, pool = build(folder, folder / "reader.c"), Pool(folder, machines=3, slots=1)
    wrong = [it for way, right in (("edited", "abb"), ("removed", "a--")) if (it := fault(fresh(folder, way), pool, program, right))]
    return not wrong, "; ".join(wrong)


main(test)
