/* Ranks count under a lock whose holder removes its file. So a rank that gets a removed file's lock must try again. */
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include "steps.h"

static int lock(void) {
    for (struct stat status;;) {
        int file = open("lock", O_RDWR | O_CREAT, 0644);
        if (flock(file, LOCK_EX) == 0 && fstat(file, &status) == 0 && status.st_nlink > 0) return file;
        close(file);
    }
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int rank, total = 0, counter = open("counter", O_RDWR | O_CREAT, 0644);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    hold();
    if (rank == 0) {
        struct stat status;
        int old = open("old", O_RDONLY);
        unlink("old"), fstat(old, &status), printf("%ld ", (long)status.st_nlink);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; i < 10; i++) {
        int file = lock();
        pread(counter, &total, sizeof total, 0);
        total++;
        usleep(20000);
        pwrite(counter, &total, sizeof total, 0);
        unlink("lock");
        close(file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    pread(counter, &total, sizeof total, 0);
    if (rank == 0) printf("%d\n", total);
    MPI_Finalize();
}
