/* Adds the number on stdin to a sum at each step, and keeps both in a restart file. It has a socket, so it is never saved.
 * The first RUNS runs stand still after three steps each. With "fickle", a replay sends other bytes than its first run.
 *
 *     own-restart-file RUNS [fickle]
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, term = 0, step = 0, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    socket(AF_UNIX, SOCK_STREAM, 0);
    if (rank == 0 && scanf("%d", &term) != 1) MPI_Abort(MPI_COMM_WORLD, 3);
    unsigned long long noise = 0, theirs;
    while (argc > 2 && !noise) __asm__ volatile("rdrand %0" : "=r"(noise));
    MPI_Allreduce(&noise, &theirs, 1, MPI_UNSIGNED_LONG_LONG, MPI_BXOR, MPI_COMM_WORLD);
    FILE *file = rank == 0 ? fopen("restart", "r") : NULL;
    if (file && fscanf(file, "%d %d", &step, &sum) != 2) MPI_Abort(MPI_COMM_WORLD, 4);
    while (rank == 0 && step < 10) {
        file = fopen("restart", "w");
        fprintf(file, "%d %d\n", ++step, sum += term), fclose(file);
        printf("%d %d\n", step, sum), fflush(stdout);
        while (step % 3 == 0 && step / 3 <= atoi(argv[1])) pause();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
