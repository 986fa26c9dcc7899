#!/usr/bin/env -S python3 -B
# Bug A201.
"""An agent dies amid a child, which lives on and takes each step after its second run. Each file must be as one run leaves it:
one that it appends to, one that it opens only then, one that it updates, and one of its rank's.
The pool is a named one, or with "local" a local one. With "linked" no copy can replace the counter, so the job must stop."""
import contextlib
import os
import signal
import sys
import uuid
from pathlib import Path

from harness import Job, Pool, cleanups, fresh, main
from short_models import model, running

BEFORE = r"""#include <sys/prctl.h>
// Takes that name, and waits for the test.
void stand(const char *name) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR1), sigprocmask(SIG_BLOCK, &set, NULL);
    prctl(PR_SET_NAME, name);
    while (sigwaitinfo(&set, NULL) < 0);
}
"""
BODY = r"""
    int lent = creat("lent", 0644);
    if (!fork()) {
        int anew = O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, early = open("early", anew, 0644), counter = open("counter", O_RDWR);
        stand("step 1");
        int late = open("late", anew, 0644);
        stand("step 2");
        char count;
        write(early, "line\n", 5), write(late, "line\n", 5), dprintf(lent, "%9d", getpid());
        pread(counter, &count, 1, 0), count++, pwrite(counter, &count, 1, 0);
        stand("step 3"), _exit(0);
    }
    wait(NULL);
"""


def end_all(program):
    for child in running(program, "step"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, signal.SIGKILL)


def test(folder):
    def own_kernel(index):
        (boot := folder / f"boot{index}").write_text(f"{uuid.uuid4()}\n")
        return f"mount --bind {boot} /proc/sys/kernel/random/boot_id"

    program, cwd = model(folder, BODY, BEFORE), fresh(folder, "run")
    cleanups.append(lambda: end_all(program))
    (cwd / "counter").write_text("0")
    if is_linked := "linked" in sys.argv:
        os.link(cwd / "counter", cwd / "other")
    if "local" in sys.argv:
        job = Job(cwd, "-n", 1, "--machines", 4, program)
    else:
        job = Job(cwd, "-n", 1, program, pool=Pool(folder, 4, 1, setup=own_kernel))
    [old] = job.until("the first run", lambda: running(program, "step 1"))
    agent = int(Path(f"/proc/{job.where(0)['pid']}/stat").read_text().rpartition(")")[2].split()[1])
    os.killpg(agent, signal.SIGKILL)
    [new] = job.until("the second run", lambda: running(program, "step 1") - {old}, 90)
    for step, child in (2, new), (2, old), (3, new), (3, old):
        os.kill(child, signal.SIGUSR1)
        if is_linked and step == 3:
            return job.wait() == 1 and "counter. No copy" in job.stderr, f"code {job.wait(0)}: {job.last_words()}"
        job.until("its next step", lambda step=step, child=child: child in running(program, f"step {step}"))
    os.kill(new, signal.SIGUSR1)
    found = job.wait(), *((cwd / name).read_text() for name in ("early", "late", "counter", "lent"))
    return found == (0, "line\n", "line\n", "1", f"{new:9}"), f"the code and the files: {found}, of the second run {new}"


main(test)
