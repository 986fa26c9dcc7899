"""A write fails on its way to the disk, and another program's `syncfs` is told of that first."""
import subprocess

import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) { MPI_Init(0, 0); int failed = system(words[1]) | CALL; MPI_Finalize(); return !!failed; }
"""


def fail_write(lab, is_used, call, code):
    """The disk `is_used` by an earlier command or not. The `call` starts the writer, and the job must give this `code`."""
    (source := lab.folder / "commander.c").write_text(SOURCE.replace("CALL", call))
    (store := lab.folder / "tmp/store").mkdir()
    pc.sh("mount", "-t", "tmpfs", "-o", "size=8M", "store", store)  # too small for the image that lies on it
    lab.disks.append(disk := pc.Disk(store, "thin", "64M", mkfs=("mkfs.ext4", "-q", "-O", "^has_journal")))
    lab.start_pool(1, disks=False)
    write = f"yes | head -c 16M > {disk.path}/result; touch written; until [ -e go ]; do sleep 0.05; done"
    job = lab.run("-n", "1", lab.compile(str(source)), f"touch {disk.path}/result" if is_used else "true", write)
    pc.wait_for("the command's write", (lab.job / "written").exists)
    sync = ["sync", "--file-system", disk.path]
    if subprocess.run(sync, capture_output=True, check=False).returncode == 0:
        raise pc.CannotRun("the write has not failed")
    pc.sh("mount", "-o", "remount,size=80M", store)
    pc.wait_for("a sync that works", lambda: subprocess.run(sync, capture_output=True, check=False).returncode == 0)
    subprocess.run(["sync", disk.path / "result"], capture_output=True, check=False)
    (lab.job / "go").touch()
    return job.wait(60) == code, f"code {job.wait(0)}: {job.last_words()}"
