#!/usr/bin/env -S python3 -B
# Bug I4.
"""A child must find the segment or semaphore that an earlier one has left on a machine that is lost since, or the job must stop.
It may use the name again if the earlier one has removed that."""
from harness import Job, Pool, fresh, main
from short_models import model

BODY = r"""
int status;
for (int round = 0; round < 2; round++) {
    if (round) close(creat("first", 0644)), fputs("waiting\n", stderr), await("go");
    if (!fork()) {
        if (!strcmp(argv[1], "semaphore")) _exit(sem_open("/sum", O_CREAT | O_EXCL, 0600, 0) == SEM_FAILED ? 2 : 1);
        int file = shm_open("/sum", O_RDWR | O_CREAT, 0600), is_removed = !strcmp(argv[1], "removed");
        ftruncate(file, 4);
        if (is_removed) shm_unlink("/sum");
        _exit(++*(int *)mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) + is_removed);
    }
    wait(&status);
}
printf("%d\n", WEXITSTATUS(status));
"""


def test(folder):
    program, wrong = model(folder, BODY, "#include <semaphore.h>\n#include <sys/mman.h>"), []
    for way in "segment", "semaphore", "removed":
        pool = Pool(folder, 3, 1, setup=lambda _: "mount -t tmpfs own /dev/shm")
        job = Job(fresh(folder, way), "-n", 1, program, way, pool=pool)
        job.until("the first child's end", lambda job=job: "waiting" in job.stderr)
        pool.crash(job.where(0)["machine"])
        (job.cwd / "go").touch()
        found = job.wait(), job.stdout
        is_named = way != "removed" and found[0] != 0 and not found[1] and "may not be the one that a child" in job.stderr
        if found != (0, "2\n") and not is_named:
            wrong.append(f"{way}: {found}, {job.last_words()}")
        pool.close()
    return not wrong, "; ".join(wrong) or "each sum was right, or the job has stopped"


main(test)
