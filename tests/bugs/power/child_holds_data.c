/* A child opens `data` for writing, makes `opened`, and waits for ever. */
#include <fcntl.h>
#include <mpi.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (!fork()) {
        open("data", O_WRONLY);
        creat("opened", 0644);
        pause();
    }
    wait(NULL);
    return MPI_Finalize();
}
