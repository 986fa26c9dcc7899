#!/usr/bin/env -S python3 -B
# Bug L730. Expected to fail.
"""A failed disk that the job never uses must not stop it after an `attach` on another computer. With --control the disk is sound."""
import sys

import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    while (access("go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return system("touch done") || MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    lab.disks.append(unused := pc.Disk(lab.folder / "tmp", "unused", "32M"))
    if "--control" not in sys.argv:
        unused.shut_down()
    lab.start_pool(3, disks=False)
    job = lab.run("-n", "1", "--checkpoint-every", "200ms", lab.compile(str(source)))
    lab.wait_event("saved", 15)
    job.process.kill(), job.wait(5), (lab.job / "go").touch()
    code = (attach := lab.launch("attach", "1", computer=pc.Computer(lab, "other", []))).wait(20)
    if code != 0 and f"{unused.path}:" not in attach.stderr():
        raise pc.CannotRun(f"the code is {code}: {attach.last_words()}")
    return code == 0, f"the code is {code}: {attach.last_words()}"


pc.main(test)
