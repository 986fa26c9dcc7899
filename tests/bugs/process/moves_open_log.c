/* Prints a result that is the same under MPICH. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static long moved(int log) {
    struct stat status;
    if (system("mkdir -p old kept && mv log old/ && ln old/log kept/")) fputs("the command has failed\n", stderr);
    return write(log, "678", 3) != 3 || stat("old/log", &status) ? -1 : 10 * status.st_size + status.st_nlink;
}

static long position(int log) {
    return pwrite(log, "678", 3, 0) != 3 ? -1 : lseek(log, 0, SEEK_CUR);
}

static long removed(int log) {
    struct stat status;
    if (system("ln log other && rm log") || puts("waiting") < 0 || fflush(stdout)) return -1;
    while (access("go", F_OK)) usleep(20000);
    return write(log, "678", 3) != 3 || stat("other", &status) ? -1 : 10 * status.st_size + status.st_nlink;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (argc > 2 && chdir(argv[2])) return 1;
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0666);
    long (*run)(int) = !strcmp(argv[1], "moved") ? moved : !strcmp(argv[1], "removed") ? removed : position;
    if (write(log, "12345", 5) == 5) printf("result %ld\n", run(log));
    MPI_Finalize();
}
