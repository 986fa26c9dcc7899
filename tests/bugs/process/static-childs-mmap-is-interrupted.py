#!/usr/bin/env -S python3 -B
# Bug V200.
"""A static child's `mmap` of its own file must not fail with `EINTR`. No fault is injected. With --control it has no timer."""
import subprocess
import sys

from harness import CannotRun, Job, fresh, main
from short_models import model

CHILD = r"""#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void tick(int number) {}
int main(int c, char **v) {
    int file = open("own", O_RDWR | O_CREAT, 0644), failures = 0, error = 0;
    if (ftruncate(file, 4096)) return 2;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    if (c == 1) ualarm(200, 200);
    for (int i = 0; i < 20000; i++) {
        char *at = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        if (at == MAP_FAILED) failures++, error = errno;
        else munmap(at, 4096);
    }
    ualarm(0, 0), printf("%d failed, errno %d\n", failures, error);
}
"""


def test(folder):
    subprocess.run(["cc", "-static", "-xc", "-o", folder / "child", "-"], input=CHILD, text=True, check=True)
    program = model(folder, 'char line[99] = ""; FILE *child = popen(argv[1], "r"); fgets(line, 99, child), pclose(child), fputs(line, stdout);')
    job = Job(fresh(folder, "job"), "-n", 1, program, f"{folder}/child" + " quiet" * ("--control" in sys.argv), stock="--stock" in sys.argv)
    if job.wait() != 0 or "failed" not in job.stdout:
        raise CannotRun(job.last_words())
    return job.stdout.startswith("0 failed"), f"of 20000 mappings, {job.stdout.strip()}"


main(test)
