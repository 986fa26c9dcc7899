#!/usr/bin/env python3
# Bug V143.
"""A rank polls with `usleep` beside a worker, while a file that it has mapped changes. A replay that sleeps less must still match."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import Cue, model

BODY = r"""
    mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    volatile int *stop = mmap(NULL, 4, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!fork()) {
        while (!*stop) usleep(20000);
        _exit(0);
    }
    puts("polling"), fflush(stdout);
    int polls = 0;
    while (getpgid(atoi(argv[1])) > 0) usleep(20000), polls++;
    if (polls) usleep(20000);
    put("polled", ""), await("go");
    *stop = 1, wait(NULL);
"""


def test(folder):
    cwd, cue = fresh(folder, "run"), Cue()
    (cwd / "table").write_text("0")
    job = Job(cwd, "-n", 1, "--machines", 3, model(folder, BODY, "#include <sys/mman.h>"), cue.pid)
    job.until("it polls", lambda: job.stdout)
    with (cwd / "table").open("r+") as table:
        table.write("1")
    cue.give()
    job.until("it has polled", (cwd / "polled").exists)
    job.kill_rank(0)
    (cwd / "go").touch()
    return job.wait() == 0, f"code {job.process.poll()}: {job.last_words()}"


main(test)
