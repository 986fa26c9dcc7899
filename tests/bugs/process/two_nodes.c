/* Rank 1 does what argv[1] names, and then tells rank 0, which prints what is found on its node. */
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank;
static char record[4000000];

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

/* Rank 0 adds a line to its open log, or prints one, for a program outside the job. That answers with a file. */
static void announce(const char *way, const char *medium) {
    int file = open(rank ? "history" : "progress", O_WRONLY | O_CREAT, 0644);
    barrier();
    if (rank) {
        MPI_Wtime();
        if (write(file, record, sizeof record) != sizeof record) abort();
        if (!strcmp(way, "fsync")) fsync(file);
        if (!strcmp(way, "close")) close(file);
    }
    barrier();
    if (!rank) dprintf(strcmp(medium, "log") ? 1 : file, "ready\n");
    while (!rank && access("taken", F_OK)) usleep(10000);
}

static void watch(void) {
    volatile char *flag = rank ? "0" : mmap(0, 1, PROT_READ, MAP_SHARED, open("flag", O_RDONLY), 0);
    char first = *flag;
    barrier();
    if (rank) {
        int file = open("flag", O_WRONLY);
        if (pwrite(file, "1", 1, 0) != 1 || fsync(file) || close(file)) abort();
    }
    for (int tries = 0; !rank && *flag == first && tries < 300; tries++) usleep(5000);
    if (!rank) puts(*flag == first ? "stale" : "current");
    barrier();
    if (!rank) close(open("flag", O_RDONLY)), puts(*flag == first ? "stale" : "current");
}

static void *name_folder(void *unused) { return puts(strrchr(getcwd(0, 0), '/') + 1), unused; }

static void rename_folder(void) {
    pthread_t thread;
    if (!rank && (mkdir("old", 0700) || chdir("old"))) abort();
    barrier();
    if (rank && rename("old", "new")) abort();
    barrier();
    if (!rank) pthread_create(&thread, NULL, name_folder, NULL), pthread_join(thread, NULL);
}

int main(int count, char **words) {
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(words[1], "watch")) watch();
    else if (!strcmp(words[1], "getcwd")) rename_folder();
    else announce(words[1], words[2]);
    barrier();
    return MPI_Finalize();
}
