#!/usr/bin/env -S python3 -B
# Bug E90.
"""Once a rank with a script executes a tool, no other thread may go on storing in shared memory. With --control it has no script."""
import sys
import tempfile
from pathlib import Path

from harness import CannotRun, Job, fresh, main
from short_models import model, script

BEFORE = """#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
void *count(void *counter) { for (;; usleep(1000)) ++*(volatile long *)counter; }
void *spin(void *counter) { for (;; free(malloc(4096))) ++*(volatile long *)counter; }
void *look(void *counter) { for (;; access("absent", F_OK)) ++*(volatile long *)counter; }
"""
BODY = """MPI_Finalize();
    pthread_t thread;
    void *counter = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
    pthread_create(&thread, NULL, count, counter), pthread_create(&thread, NULL, spin, counter), pthread_create(&thread, NULL, look, counter);
    execl("/bin/sh", "sh", "-c", "od -An -td8 $0; sleep 1; od -An -td8 $0", argv[1], NULL);
"""


def test(folder):
    cwd = fresh(folder, "run")
    with tempfile.NamedTemporaryFile(prefix="hf-", dir="/dev/shm") as counter:
        Path(counter.name).write_bytes(bytes(8))
        words = [str(model(folder, BODY, BEFORE)), counter.name]
        job = Job(cwd, "-n", 1, *(words if "--control" in sys.argv else [script(cwd, " ".join(words))]))
        if job.wait(30) != 0:
            raise CannotRun(job.stderr[-300:])
    first, second = job.stdout.split()
    return first == second, f"code 0, and the tool has read {first}, and then {second}"


main(test)
