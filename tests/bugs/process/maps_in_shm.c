/* Files in /dev/shm as shared memory: with a name and without, with a child, and by `shm_open`. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include "steps.h"

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

static long *map(int file) {
    long first = 7;
    CHECK(write(file, &first, sizeof first) == sizeof first && ftruncate(file, 4096) == 0);
    long *words = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    CHECK(words != MAP_FAILED && lseek(file, 0, SEEK_CUR) == sizeof first);
    return words;
}

static long word_in(const char *name) {
    long word;
    int file = open(name, O_RDONLY);
    CHECK(read(file, &word, sizeof word) == sizeof word && close(file) == 0);
    return word;
}

int main(int argc, char **argv) {
    int rank, file;
    char name[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    snprintf(name, sizeof name, "/dev/shm/%s.%d", argv[1], rank);

    CHECK((file = open(name, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && unlink(name) == 0);
    long *nameless = map(file), *named = map(file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0600));
    if (fork() == 0) ++*nameless, ++*named, _exit(0);
    wait(NULL);
    CHECK(*nameless == 8 && word_in(name) == 8);
    hold();
    CHECK(close(file) == 0 && unlink(name) == 0 && access(name, F_OK) != 0);

    long *opened = map(shm_open(name + 8, O_RDWR | O_CREAT, 0600));
    CHECK(word_in(name) == 7 && shm_unlink(name + 8) == 0);
    long own = *nameless + *named + *opened, total;
    MPI_Reduce(&own, &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("total %ld\n", total);
    MPI_Finalize();
}
