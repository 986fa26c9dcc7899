/* Ranks exchange messages, and meanwhile change words that are in use in their shared memory. The argument is a seed. */
#define _GNU_SOURCE
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

#define ARENA ((char *)0x200000000000)
#define DESCRIPTOR 1001

/* Each stretch that has pages is as likely as the next, so that the small tables are hit as often as the blocks. */
static void scribble(void) {
    long starts[256], ends[256], count = 0;
    for (long at = 0; count < 256 && (starts[count] = syscall(SYS_lseek, DESCRIPTOR, at, SEEK_DATA)) >= 0; count++)
        at = ends[count] = syscall(SYS_lseek, DESCRIPTOR, starts[count], SEEK_HOLE);
    long stretch = random() % count, words = (ends[stretch] - starts[stretch]) / 4;
    volatile uint32_t *word;
    for (int tries = 0; tries < 4096; tries++)
        if (*(word = (uint32_t *)(ARENA + starts[stretch]) + random() % words)) break;
    uint32_t values[] = {0, *word + 1, *word - 1, *word ^ 1u << random() % 32, random(), ~0u, 1u << 25, random() % 64};
    word[random() % 4 == 0] = values[random() % 8];
}

int main(int argc, char **argv) {
    static char out[40000], in[40000];
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    srandom(atoi(argv[1]) * size + rank + 1);
    for (int step = 0;; step++) {
        MPI_Sendrecv(out, step % 3 ? 8 : sizeof out, MPI_CHAR, (rank + 1) % size, 0, in, sizeof in, MPI_CHAR, MPI_ANY_SOURCE, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (step == 20 && rank == 0) puts("scribbling");
        for (int times = 0; step > 100 && times <= atoi(argv[1]) % 4 * 8; times++) scribble();
        usleep(1000);
    }
}
