/* One component of a coupled model, built once for each. Its ranks mix their states with each other's and with the other
 * components', until step $1. Rank 0 prints for all, and each component's first rank keeps a log where it was started. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, own_rank, *appnum, found;
    MPI_Comm component;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &appnum, &found);
    MPI_Comm_split(MPI_COMM_WORLD, found ? *appnum : -1, rank, &component);
    MPI_Comm_rank(component, &own_rank);

    char line[128], lines[size][128];
    const char *forcing = getenv("FORCING") ? getenv("FORCING") : "none";
    snprintf(line, sizeof line, "rank %d runs %s as app %d with %d arguments and forcing %s", rank,
             strrchr(argv[0], '/') + 1, *appnum, argc, forcing);
    MPI_Gather(line, sizeof line, MPI_CHAR, lines, sizeof line, MPI_CHAR, 0, MPI_COMM_WORLD);
    for (int other = 0; rank == 0 && other < size; other++) puts(lines[other]);

    snprintf(line, sizeof line, "component.%d", *appnum);
    FILE *log = own_rank == 0 ? fopen(line, "w") : NULL;
    unsigned state = rank + strlen(forcing), within, across;
    for (int step = 0; step < atoi(argv[1]); step++) {
        MPI_Allreduce(&state, &within, 1, MPI_UNSIGNED, MPI_SUM, component);
        state = state * 31 + within;
        MPI_Allreduce(&state, &across, 1, MPI_UNSIGNED, MPI_SUM, MPI_COMM_WORLD);
        state += across >> 3;
        if (log) fprintf(log, "%d %u\n", step, within);
        if (rank == 0) printf("step %d: %u\n", step, across);
        fflush(NULL);
        usleep(50000);
    }
    MPI_Finalize();
    return 0;
}
