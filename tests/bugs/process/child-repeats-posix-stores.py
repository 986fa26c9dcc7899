#!/usr/bin/env -S python3 -B
# Bug I4.
"""A child that runs again must not add to a named semaphore or segment twice, nor a replay skip what a child has added to an object
of its rank's, also under `--allow-ipc`. A child may use a semaphore that it makes exclusively."""
import ctypes
import os

from harness import Job, Pool, cleanups, fresh, main
from short_models import model

BEFORE = r"""
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/shm.h>
char *kind, *name;
int id = -1;
int add(int count, int flags) {
    int value, *sum;
    if (!strcmp(kind, "semaphore")) {
        sem_t *semaphore = sem_open(name, flags, 0600, 0);
        if (count) sem_post(semaphore);
        sem_getvalue(semaphore, &value), sem_close(semaphore);
    } else if (!strcmp(kind, "segment")) {
        int file = shm_open(name, O_RDWR | flags, 0600);
        ftruncate(file, 4), sum = mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        value = *sum += count, munmap(sum, 4), close(file);
    } else {
        if (id < 0) id = shmget(IPC_PRIVATE, 4, 0600);
        sum = shmat(id, 0, 0), value = *sum += count, shmdt(sum);
    }
    return value;
}
void pause_for_loss(void) { fputs("waiting\n", stderr), await("__pycache__/replay"); }
"""
BODY = r"""
int is_ranks = !strcmp(argv[3], "ranks"), status;
kind = argv[1], name = argv[2];
if (is_ranks) add(0, O_CREAT | O_EXCL);
if (!fork()) {
    if (strcmp(argv[3], "private")) status = add(1, O_CREAT);
    else add(0, O_CREAT | O_EXCL), status = add(1, 0), sem_unlink(name);
    if (!is_ranks) pause_for_loss();
    _exit(status);
}
wait(&status);
if (is_ranks) close(creat("ended", 0644)), fputs("waiting\n", stderr), await("go");
printf("%d\n", is_ranks ? add(0, 0) : WEXITSTATUS(status));
"""
CASES = [("semaphore", "again"), ("semaphore", "private"), ("semaphore", "ranks"), ("segment", "again"), ("segment", "ranks"), ("system-v", "ranks")]


def remove(name):
    libc = ctypes.CDLL("librt.so.1")
    for unlink in libc.sem_unlink, libc.shm_unlink:
        unlink(name.encode())


def test(folder):
    program, wrong = model(folder, BODY, BEFORE), []
    for kind, way in CASES:
        name = f"/holdfast-test-{os.getpid()}-{way}"
        cleanups.append(lambda name=name: remove(name))
        pool = Pool(folder, 1, 1, setup=lambda _: 'set -- unshare --ipc "$@"') if kind == "system-v" else None
        job = Job(fresh(folder, f"{kind}-{way}"), "-n", 1, "--allow-ipc", program, kind, name, way, pool=pool)
        job.until("the child", lambda job=job: "waiting" in job.stderr)
        job.kill_rank(0)
        job.mark_replay()
        (job.cwd / "go").touch()
        found = job.wait(), job.stdout
        is_named = way != "private" and found[0] != 0 and not found[1] and "is stopped" in job.stderr
        if found != (0, "1\n") and not is_named:
            wrong.append(f"{kind} {way}: {found}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each sum was right, or the job has stopped"


main(test)
