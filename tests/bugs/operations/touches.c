/* Once there is a file `go`, each rank has a child make a file in the job's directory, and prints how that child ended. */
#include <mpi.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, status, go = 0;
    char name[32];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (!go) {
        usleep(20000);
        go = !rank && !access("go", F_OK);
        MPI_Bcast(&go, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    sprintf(name, "made.%d", rank);
    if (!fork()) _exit(execlp("touch", "touch", name, (char *)0));
    wait(&status);
    printf("%d\n", status);
    MPI_Finalize();
}
