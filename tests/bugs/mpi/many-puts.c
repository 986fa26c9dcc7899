/* Puts single numbers into two windows in turn, or into many regions of a dynamic one, and prints the seconds that this takes.
 * With a second argument, the same puts come window by window, or the regions lie apart. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { PUTS = 40000, REGIONS = 10000 };
static int fields[2][PUTS], one = 1;

static void two_windows(int other, int is_control) {
    MPI_Win windows[2];
    for (int at = 0; at < 2; at++) {
        MPI_Win_create(fields[at], sizeof fields[at], sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &windows[at]);
        MPI_Win_fence(0, windows[at]);
    }
    for (int put = 0; put < 2 * PUTS; put++)
        MPI_Put(&one, 1, MPI_INT, other, is_control ? put % PUTS : put / 2, 1, MPI_INT, windows[is_control ? put / PUTS : put % 2]);
    for (int at = 0; at < 2; at++) MPI_Win_fence(0, windows[at]);
    for (int at = 0; at < 2; at++) MPI_Win_free(&windows[at]);
}

static void regions(int other, int is_control) {
    MPI_Win window;
    MPI_Aint own, theirs;
    int stride = 1 + is_control;
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    for (int at = 0; at < REGIONS; at++) MPI_Win_attach(window, &fields[0][at * stride], sizeof(int));
    MPI_Get_address(fields, &own);
    MPI_Sendrecv(&own, 1, MPI_AINT, other, 0, &theirs, 1, MPI_AINT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_fence(0, window);
    for (int at = 0; at < REGIONS; at++) MPI_Put(&one, 1, MPI_INT, other, theirs + at * stride * sizeof(int), 1, MPI_INT, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    double began = MPI_Wtime();
    (strcmp(argv[1], "windows") ? regions : two_windows)(1 - rank, argc > 2);
    if (rank == 0) printf("%.3f\n", MPI_Wtime() - began);
    MPI_Finalize();
}
