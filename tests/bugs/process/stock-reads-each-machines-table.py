#!/usr/bin/env -S python3 -B
# Bug R12.
"""Under stock MPICH too, an installed file is that of the machine on which its reader has been placed, and the code is 0."""
from harness import CannotRun, build, fresh, main, stock

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
int main(void) {
    MPI_Init(0, 0);
    printf("%c\n", fgetc(fopen("/var/cache/table", "r")));
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, found = build(folder, folder / "model.c"), []
    for machine in "ab":
        setup = f"mount -t tmpfs table /var/cache && echo {machine} > /var/cache/table && exec {program}"
        job = stock(fresh(folder, machine), "-n", 1, "unshare", "--mount", "sh", "-c", setup)
        if not job or job.wait():
            raise CannotRun("this needs MPICH and mount namespaces")
        found.append(job.stdout)
    return found == ["a\n", "b\n"], f"two machines gave {found}"


main(test)
