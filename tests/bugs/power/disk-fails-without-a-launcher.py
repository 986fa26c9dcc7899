#!/usr/bin/env -S python3 -B
# Bug L821.
"""A disk loses a command's write, and is mounted again, while the job has no launcher. `attach` must not end with 0 without that write.

With "stays" the launcher stays, and must not either. With "whole", a refusal is not enough."""
import sys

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
    if "stays" not in sys.argv:
        first.process.kill(), first.process.wait()
    disk.shut_down()
    disk.remount()
    (lab.job / "go").touch()
    last = first if "stays" in sys.argv else lab.launch("attach")
    code = last.wait(60)
    if "whole" in sys.argv:
        return (code, pc.read(note)) == (0, b"kept\n"), f"the code is {code}: {last.last_words()}"
    return code not in (0, None) and f"{disk.path} may be lost" in last.stderr() or pc.read(note) == b"kept\n", f"the code is {code}, and the file has {pc.read(note)}"


pc.main(test)
