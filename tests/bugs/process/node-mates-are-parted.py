#!/usr/bin/env -S python3 -B
# Bug D3.
"""After a loss, ranks must not take two machines' shared memory or semaphores for one, nor one for two."""
from harness import HERE, Job, Pool, build, fresh, main

# All ranks of a node add one to a counter of that node's, which they open only after the loss.
SOURCE = r"""#include <fcntl.h>
#include <semaphore.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include "steps.h"
#define IS(name) !strcmp(words[1], name)
int main(int count, char **words) {
    int rank, mates = 0, found, id, *sum;
    char own[64] = "", names[4][64];
    sem_t *named;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    gethostname(own, 63);
    MPI_Allgather(own, 64, MPI_CHAR, names, 64, MPI_CHAR, MPI_COMM_WORLD);
    for (int at = 0; at < 4; at++) mates += !strcmp(names[at], own);
    hold();
    if (IS("sem_open")) sem_post(named = sem_open("/sum", O_CREAT, 0600, 0));
    else if (IS("semget")) semop(id = semget(77, 1, IPC_CREAT | 0600), &(struct sembuf){0, 1, 0}, 1);
    else {
        if (IS("shmget")) sum = shmat(shmget(77, 4, IPC_CREAT | 0600), 0, 0);
        else {
            id = shm_open("/sum", O_CREAT | O_RDWR, 0600);
            sum = ftruncate(id, 4) ? NULL : mmap(0, 4, PROT_READ | PROT_WRITE, MAP_SHARED, id, 0);
        }
        __sync_fetch_and_add(sum, 1);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (IS("sem_open")) sem_getvalue(named, &found);
    else found = IS("semget") ? semctl(id, 0, GETVAL) : *sum;
    puts(found == mates ? "right" : "wrong");
    return MPI_Finalize();
}
"""


def own_names(index):
    return f'mount -t tmpfs own /dev/shm && set -- unshare --ipc --uts sh -c \'hostname node{index} && exec "$@"\' sh "$@"'


def outcome(folder, program, way, is_lost):
    # With one slot each no machine is spare, so a lost rank joins another.
    pool, cwd = Pool(folder, 4, 1 if is_lost == "joins" else 2, setup=own_names), fresh(folder, f"{way}-{is_lost}")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 4, program, way, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    if is_lost:
        machine = job.where(0)["machine"]
        pool.crash(machine)
        job.until("rank 0 runs elsewhere", lambda: job.where(0)["machine"] != machine)
    (cwd / "hold").unlink()
    found = job.wait(), job.stdout.split()[1:]
    pool.close()
    is_stopped = is_lost and found[0] == 1 and "wrong" not in found[1] and "since a loss or a move" in job.stderr
    return None if found == (0, ["right"] * 4) or is_stopped else f"{way}, {is_lost}: {found}, {job.last_words()}"


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program = build(folder, folder / "model.c", f"-I{HERE}", "-lrt", "-pthread")
    cases = [("shm_open", None), ("shm_open", "joins"), *((way, "parts") for way in ("shm_open", "shmget", "sem_open", "semget"))]
    wrong = [it for it in (outcome(folder, program, *case) for case in cases) if it]
    return not wrong, "; ".join(wrong) or "each count was right, or the job has stopped"


main(test)
