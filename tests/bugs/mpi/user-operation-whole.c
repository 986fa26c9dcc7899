/* Keeps the nearest hit for each ray. The structures go as bytes, and the operation divides the length by their size. */
#include "checks.h"

typedef struct { double distance; long owner, ray; } Hit;

static void nearest(void *left, void *right, int *bytes, MPI_Datatype *type) {
    Hit *a = left, *b = right;
    for (int i = 0; i < *bytes / (int)sizeof(Hit); i++)
        if (a[i].distance < b[i].distance) b[i] = a[i];
}

static void check(Hit *best, int first, int rays) {
    for (int i = first; i < first + rays; i++, best++) CHECK(best->distance == 1 && (i + best->owner) % ranks == 0 && best->ray == i);
}

static void test(void) {
    MPI_Op op;
    MPI_Op_create(nearest, 1, &op);
    for (int rays = 2001; rays < 100000; rays *= 7) {
        Hit *own = malloc(rays * sizeof(Hit)), *best = malloc(rays * sizeof(Hit));
        int bytes = rays * sizeof(Hit), share = rays / ranks;
        for (int i = 0; i < rays; i++) own[i] = (Hit){1 + (i + me) % ranks, me, i};
        MPI_Allreduce(own, best, bytes, MPI_BYTE, op, MPI_COMM_WORLD);
        check(best, 0, rays);
        MPI_Reduce(own, memset(best, 0, bytes), bytes, MPI_BYTE, op, 1, MPI_COMM_WORLD);
        if (me == 1) check(best, 0, rays);
        MPI_Reduce_scatter_block(own, memset(best, 0, bytes), share * sizeof(Hit), MPI_BYTE, op, MPI_COMM_WORLD);
        check(best, me * share, share);
        MPI_Scan(own, memset(best, 0, bytes), bytes, MPI_BYTE, op, MPI_COMM_WORLD);
        if (me == ranks - 1) check(best, 0, rays);
    }
}
