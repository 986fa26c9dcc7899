#!/usr/bin/env -S python3 -B
# Bug V62.
"""A launcher on another computer makes changes that no watch hears, so it must not take over unasked. One on the same may."""
import subprocess
import uuid

from harness import HERE, HOLDFAST, Job, Pool, build, fresh, main

SOURCE = r"""#include <fcntl.h>
#include <sys/inotify.h>
#include "steps.h"
int main(void) {
    char event[256];
    MPI_Init(0, 0);
    int watch = inotify_init1(IN_NONBLOCK), file = creat("log", 0644);
    if (inotify_add_watch(watch, ".", IN_MODIFY) < 0) return 2;
    hold();
    puts(write(file, "x", 1) == 1 && read(watch, event, sizeof event) > 0 ? "told" : "deaf");
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    (folder / "boot").write_text(f"{uuid.uuid4()}\n")
    program, cwd, pool = build(folder, folder / "model.c", f"-I{HERE}"), fresh(folder, "run"), Pool(folder, 3, 1)
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, program, pool=pool)
    job.until("it holds", lambda: "holding\n" in job.stdout)
    job.process.terminate(), job.process.wait()
    (cwd / "hold").unlink()
    attach = HOLDFAST, "attach", "--pool", pool.addresses(), str(job.until_event("accepted")["job"])
    elsewhere = "unshare", "-m", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', folder / "boot"
    options = {"cwd": cwd, "env": pool.env, "stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": 120}
    refused = subprocess.run([*elsewhere, *attach], check=False, **options)
    if refused.returncode == 0 or "by inotify, which misses" not in refused.stderr:
        return False, f"another computer gave {refused.returncode}: {refused.stderr}"
    done = subprocess.run(attach, check=False, **options)
    return (done.returncode, done.stdout) == (0, "told\n"), f"the same computer gave {done.returncode} and {done.stdout!r}"


main(test)
