#!/usr/bin/env -S python3 -B
# Bug L800.
"""A disk fails after a command has written to it. No `attach` may take the command for done, before or after the disk is mounted
again. With `--force` the file must be right."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
int main(int count, char **words) { MPI_Init(0, 0); int failed = system(words[1]); MPI_Finalize(); return !!failed; }
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    lab.disks.append(disk := pc.Disk(lab.folder / "tmp", "other", "32M"))
    note = disk.path / "note"
    lab.start_pool(1, disks=False)
    first = lab.run("-n", "1", lab.compile(str(source)), f"echo kept > {note}; until [ -e go ]; do sleep 0.05; done")
    pc.wait_for("the command's write", lambda: pc.read(note))
    disk.shut_down()
    (lab.job / "go").touch()
    codes = [first.wait(60), lab.launch("attach").wait(60)]
    disk.remount()
    codes += [lab.launch("attach").wait(60), lab.launch("attach", "--force").wait(60)]
    disk.cut()
    return (codes, pc.read(note)) == ([75, 1, 1, 0], b"kept\n"), f"the codes are {codes}, and the file has {pc.read(note)}"


pc.main(test)
