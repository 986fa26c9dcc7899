/* Executes itself again with a umask and a file that has two descriptors, and with a lock if that is the case. */
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include "steps.h"

int main(int argc, char **argv) {
    if (argc == 2) {
        umask(077);
        int file = open("kept", O_RDWR | O_CREAT, 0666);
        if (write(file, "1", 1) != 1 || dup2(file, 20) < 0 || dup2(file, 21) < 0 || close(file)) return 7;
        if (!strcmp(argv[1], "locked") && flock(20, LOCK_SH)) return 8;
        return execl(argv[0], argv[0], argv[1], "again", NULL);
    }
    int rank;
    char text[4] = "";
    struct stat status;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (write(20, "2", 1) != 1) return 5;
    hold();
    if (write(21, "3", 1) != 1 || pread(20, text, 3, 0) != 3 || fstat(open("new", O_WRONLY | O_CREAT, 0666), &status)) return 6;
    if (rank == 0) printf("result %s %o\n", text, status.st_mode & 0777);
    return MPI_Finalize();
}
