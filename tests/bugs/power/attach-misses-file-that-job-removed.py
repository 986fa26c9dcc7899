#!/usr/bin/env -S python3 -B
# Bug A144.
"""A job fills a temporary folder, renames it, and removes it all. After a reboot of the launcher's computer, `attach` must go on
(P40, P59). --control leaves the rename out."""
import sys

import powercut as pc

SOURCE = r'''
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    mkdir("/dev/shm/draft", 0700);
    FILE *file = fopen("/dev/shm/draft/part", "w");
    fputs("40\n", file), fclose(file);
    if (argc < 3 && rename("/dev/shm/draft", "/dev/shm/whole") || unlink("/dev/shm/whole/part") || rmdir("/dev/shm/whole")) return 1;
    fclose(fopen(argv[1], "w"));
    while (!access(argv[1], F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
'''


def test(lab):
    control = ["control"] * ("--control" in sys.argv)
    (lab.folder / "model.c").write_text(SOURCE.replace("draft", "whole") if control else SOURCE)
    program = lab.compile(str(lab.folder / "model.c"))
    lab.start_pool(3, disks=False)
    lab.run("-n", 1, "--checkpoint-every=500ms", program, "waits", *control)
    pc.wait_for("the files", (lab.job / "waits").exists, 60)
    lab.wait_event("saved", count=len(lab.events("saved")) + 2)
    lab.cut(lab.desk), lab.boot(lab.desk)
    (lab.job / "waits").unlink()
    again = lab.launch("attach", 1)
    code = again.wait(40)
    return code == 0, f"code {code}, {again.stderr()[-300:]!r}"


pc.main(test)
