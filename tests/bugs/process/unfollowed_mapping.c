/* Rank 0 maps `table` in the way that argv[1] says. It is then changed from 1 to 2 as argv[2] says, and rank 0 prints it. */
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include "steps.h"

static char *table;
static int file;

static void *map(void *is_written) {
    file = open("table", is_written ? O_RDWR : O_RDONLY);
    table = mmap(0, 1, PROT_READ, MAP_SHARED, file, 0);
    if (!is_written) close(file);
    return 0;
}

static void *look(void *into) {
    while (access("written", F_OK)) usleep(1000);
    *(char *)into = *table;
    return 0;
}

static void on_thread(void *work(void *), void *argument) {
    pthread_t thread;
    pthread_create(&thread, 0, work, argument);
    pthread_join(thread, 0);
}

int main(int argc, char **argv) {
    int rank;
    char *how = argv[1], *then = argv[2], seen = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        for (int i = 0, other = open("other", O_RDONLY); i < 80 && !strcmp(how, "many"); i++) mmap(0, 1, PROT_READ, MAP_SHARED, other, 0);
        strcmp(how, "thread") ? (void)map(0) : on_thread(map, strcmp(then, "own") ? 0 : then);
        if (!strcmp(then, "unmapped")) seen = *table, munmap(table, 1);
        if (!strcmp(then, "own") && write(file, "2", 1) != 1) return 3;
    }
    hold();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && !strcmp(then, "command")) {
        if (system("printf 2 1<> table")) return 3;
    } else if (rank == 1) {
        /* It stays open, so only the barrier hurries the write. */
        file = open("table", O_RDWR);
        if (strcmp(then, "own") && strcmp(then, "opened") && write(file, "2", 1) != 1) return 3;
        if (!strcmp(then, "flag")) close(creat("written", 0644));
    }
    if (rank == 0 && !strcmp(then, "flag")) on_thread(look, &seen);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("seen %c\n", seen ? seen : *table);
    MPI_Finalize();
}
