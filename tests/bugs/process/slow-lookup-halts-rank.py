#!/usr/bin/env -S python3 -B
# Bug I220.
"""A thread waits for a name service that does not answer. A checkpoint must be put off without stopping the others, and come later."""
import time

from harness import HERE, Job, build, fresh, main
from name_services import lose_machine, pool_with_own_names

PROGRAM = r"""#include "steps.h"
#include <pthread.h>
#include <pwd.h>
void *look_up(void *none) { return getpwuid(5001)->pw_name; }
int main(void) {
    void *name;
    pthread_t thread;
    MPI_Init(0, 0), pthread_create(&thread, 0, look_up, 0), hold();
    pthread_join(thread, &name), puts(name);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    program, pool, cwd = build(folder, folder / "model.c", f"-I{HERE}", "-pthread"), pool_with_own_names(folder), fresh(folder, "run")
    for name in "hold", "silence":
        (cwd / name).touch()
    job = Job(cwd, "-n", 1, "--checkpoint-every", "1s", program, pool=pool, env={"SILENT_WHILE": str(cwd / "silence")})
    job.until("a checkpoint is put off", lambda: "unanswered lookup" in job.stderr or "does not stop" in job.stderr)
    # The first attempt may meet the lookup just as it begins, and wait for it.
    deadline = time.time() + 15
    job.until("the next attempt", lambda: "unanswered lookup" in job.stderr or time.time() > deadline)
    is_put_off = "unanswered lookup" in job.stderr
    (cwd / "silence").unlink()
    machine = lose_machine(pool, job, is_saved=True)
    return (is_put_off, job.wait(), job.stdout) == (True, 0, f"holding\nuser{machine}\n"), f"code {job.process.poll()}: {job.stderr!r}"


main(test)
