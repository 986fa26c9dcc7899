/* Rank 0 removes the folder `scratch` once `hold` is gone, if it is still the same. It ends once `wait` is gone. */
#include <mpi.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
    int rank;
    struct stat before, after;
    stat("scratch", &before);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        while (access("hold", F_OK) == 0) usleep(20000);
        if (stat("scratch", &after) || after.st_ino != before.st_ino) MPI_Abort(MPI_COMM_WORLD, 3);
        rmdir("scratch");
        while (access("wait", F_OK) == 0) usleep(20000);
    }
    MPI_Finalize();
}
