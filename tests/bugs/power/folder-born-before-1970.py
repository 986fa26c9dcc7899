#!/usr/bin/env -S python3 -B
# Bug L720.
"""A rank enters a folder whose time of birth is before 1970, and makes a file there."""
import powercut as pc

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    MPI_Init(NULL, NULL);
    return chdir("old") || fclose(fopen("made", "w")) || MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "enters.c").write_text(SOURCE)
    disk = lab.job_on(lab.disk("work", "64M", mkfs=("mkfs.ext4", "-q", "-I256")))
    (lab.job / "old").mkdir(), disk.sync(), disk.unmount()
    for field in ("crtime_lo 0x90000000", "crtime_extra 0"):
        pc.sh("debugfs", "-w", "-R", f"set_inode_field /job/old {field}", disk.image)
    disk.remount()
    lab.start_pool(3, disks=False)
    job = lab.run("-n", 1, lab.compile(str(source)))
    code = job.wait(60)
    return code == 0 and (lab.job / "old/made").exists(), f"the code is {code}: {job.last_words()}"


pc.main(test)
