/* Floating-point reductions whose every bit depends on the order of their terms, and feeds the next round. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MOST = 4096 };

static uint64_t state;

static uint64_t absorb(uint64_t value)
{
    state = (state ^ value) * 0x9e3779b97f4a7c15;
    return state ^= state >> 31;
}

static void absorb_all(const double *values, int count)
{
    for (int i = 0; i < count; i++) {
        uint64_t bits;
        memcpy(&bits, &values[i], sizeof bits);
        absorb(bits);
    }
}

/* Terms of both signs, over twelve orders of magnitude. */
static void draw(double *terms, int count)
{
    for (int i = 0; i < count; i++) {
        uint64_t bits = absorb(i);
        terms[i] = (double)(int64_t)bits / (double)(1ull << bits % 40);
    }
}

/* The test is void unless two orders of summing such terms really differ. */
static void insist_that_order_matters(double *terms)
{
    double forward = 0, backward = 0;
    draw(terms, MOST);
    for (int i = 0; i < MOST; i++) {
        forward += terms[i];
        backward += terms[MOST - 1 - i];
    }
    if (forward == backward)
        MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int argc, char **argv)
{
    static double terms[MOST], sums[MOST];
    int rank, ranks, rounds = atoi(argv[1]);
    MPI_Comm third;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 3, -rank, &third);
    state = rank + 1;
    if (rank == 0)
        insist_that_order_matters(terms);

    for (int round = 1; round <= rounds; round++) {
        /* Libraries often change algorithm with the size. */
        int count = round % 16 ? 1 + round % 7 : MOST, root = round % ranks;
        draw(terms, MOST);
        MPI_Allreduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        absorb_all(sums, count);
        MPI_Allreduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, third);
        absorb_all(sums, count);
        MPI_Reduce(terms, sums, count, MPI_DOUBLE, MPI_SUM, root, MPI_COMM_WORLD);
        absorb_all(sums, rank == root ? count : 0);
        MPI_Scan(terms, sums, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        absorb_all(sums, count);
        MPI_Reduce_scatter_block(terms, sums, 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        absorb_all(sums, 2);

        if (round % 10 == 0) {
            uint64_t all;
            MPI_Reduce(&state, &all, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
            if (rank == 0) {
                printf("round %d: %016" PRIx64 "\n", round, all);
                fflush(stdout);
            }
        }
    }
    MPI_Finalize();
}
