#!/usr/bin/env -S python3 -B
# Bug V62.
"""On any machine, a rank may watch a folder that its job cannot write, and hears what others do to it there."""
import uuid
from pathlib import Path

from harness import HERE, Job, Pool, build, fresh, main

SOURCE = r"""#include <sys/inotify.h>
#include "steps.h"
int main(void) {
    char event[256];
    MPI_Init(0, 0);
    int watch = inotify_init1(IN_NONBLOCK);
    if (inotify_add_watch(watch, "/srv", IN_CREATE) < 0) puts("refused");
    hold();
    puts(read(watch, event, sizeof event) > 0 ? "told" : "deaf");
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    (folder / "boot").write_text(f"{uuid.uuid4()}\n")
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}"), fresh(folder, "run")
    setup = f"mount --bind {folder}/boot /proc/sys/kernel/random/boot_id && mount -t tmpfs own /srv"
    pool = Pool(folder, 1, 1, setup=lambda _: setup)
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, program, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    Path(f"/proc/{pool.agents['m0'].pid}/root/srv/new").touch()
    (cwd / "hold").unlink()
    found = job.wait(), job.stdout.split()
    return found == (0, ["holding", "told"]), f"it gave {found}"


main(test)
