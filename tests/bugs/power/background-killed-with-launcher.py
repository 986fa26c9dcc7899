#!/usr/bin/env -S python3 -B
# Bug L371.
"""A command has left work in the background when its launcher gets SIGTERM. That must get done, if the job goes on to end with 0.

With the argument "archive", the job has one."""
import sys
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main() {
    MPI_Init(0, 0);
    system("(until test -e go; do sleep 0.05; done; echo done > result) &");
    puts("started"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
    MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    lab.start_pool(3, disks=False)
    has_archive = "archive" in sys.argv
    first = lab.run("-n", "1", *["--archive", lab.folder / "archive"] * has_archive, lab.compile(str(source)))
    pc.wait_for("the command's return", first.stdout)
    first.process.terminate(), first.wait(20), (lab.job / "go").touch()
    found = (lab.launch("attach").wait(60), pc.poll(lambda: pc.read(lab.job / "result"), 3 if has_archive else 20))
    return found == (0, b"done\n"), f"the code and the result: {found}"


pc.main(test)
