#!/usr/bin/env python3
# Bug E90.
"""Once a rank with input left executes a tool, its other threads neither write, print nor end the process."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

THREADS = r"""#include <pthread.h>
void *late(void *role) {
    usleep(1500000);
    if (role == (void *)0) put("state", "running");
    if (role == (void *)1) write(1, "late ", 5);
    if (role == (void *)2) system("echo command > state");
    if (role == (void *)3) _exit(0);
    if (role == (void *)4) exit(0);
    return NULL;
}
"""
BODY = """MPI_Finalize();
    pthread_t thread;
    for (long role = 0; role < 5; role++) pthread_create(&thread, NULL, late, (void *)role);
    execl("/bin/sh", "sh", "-c", "echo done > state; sleep 2.5; cat state", NULL);
"""


def test(folder):
    (deck := folder / "deck").write_text("1\n")
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, BODY, THREADS), stdin=deck.open())
    code = job.wait()
    return (code, job.stdout) == (0, "done\n"), f"code {code} and {job.stdout!r}: {job.last_words()}"


main(test)
