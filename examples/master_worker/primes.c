/* Counts primes. A master hands each range to whichever worker asks first, so no two runs share out the work alike.
 *
 *     mpicc -O2 -o primes primes.c
 *     holdfast run -n 8 ./primes 100
 *
 * The program audits its MPI. Every order carries a hash of all the master's wildcard matches so far, and both sides
 * keep a hash of the orders that passed between them. Workers never roll back, so a restored master that matched in
 * another order than before ends the round with books that differ from theirs, and the job stops with code 3. */

#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { MASTER = 0, RANGES_A_ROUND = 200, RANGE = 300, NO_MORE = -1 };

typedef struct {
  int64_t range;
  uint64_t matches;
} Order;

static uint64_t fold(uint64_t hash, uint64_t value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15u;
  return hash ^ hash >> 29;
}

static uint64_t enter(uint64_t book, Order order) { return fold(fold(book, order.range), order.matches); }

static int primes_in(int64_t range) {
  int primes = 0;
  for (int64_t number = range * RANGE; number < (range + 1) * RANGE; number++) {
    int64_t divisor = 2;
    while (divisor * divisor <= number && number % divisor) divisor++;
    primes += number > 1 && divisor * divisor > number;
  }
  return primes;
}

/* Returns the primes found in one round. */
static long direct(int round, int workers, uint64_t *matches, uint64_t books[]) {
  long primes = 0;
  for (int asked = 0; asked < RANGES_A_ROUND + workers; asked++) {
    int found;
    MPI_Status status;
    MPI_Recv(&found, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
    primes += found;
    *matches = fold(*matches, status.MPI_SOURCE);
    Order order = {asked < RANGES_A_ROUND ? (int64_t)round * RANGES_A_ROUND + asked : NO_MORE, *matches};
    books[status.MPI_SOURCE] = enter(books[status.MPI_SOURCE], order);
    MPI_Send(&order, 2, MPI_INT64_T, status.MPI_SOURCE, 0, MPI_COMM_WORLD);
  }
  return primes;
}

static void work(uint64_t *book) {
  for (int found = 0;;) {
    Order order;
    MPI_Sendrecv(&found, 1, MPI_INT, MASTER, 0, &order, 2, MPI_INT64_T, MASTER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    *book = enter(*book, order);
    if (order.range == NO_MORE) return;
    found = primes_in(order.range);
  }
}

int main(int argc, char **argv) {
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (ranks < 2) {
    fputs("primes: a master needs at least one worker\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  int rounds = argc > 1 ? atoi(argv[1]) : 100;
  uint64_t matches = 0, book = 0, *books = calloc(ranks, sizeof book);
  long primes = 0;

  for (int round = 0; round < rounds; round++) {
    if (rank == MASTER) primes += direct(round, ranks - 1, &matches, books);
    else work(&book);

    uint64_t masters_copy;
    MPI_Scatter(books, 1, MPI_UINT64_T, &masters_copy, 1, MPI_UINT64_T, MASTER, MPI_COMM_WORLD);
    if (masters_copy != book) {
      fprintf(stderr, "primes: in round %d the master remembers other orders than rank %d was given\n", round, rank);
      MPI_Abort(MPI_COMM_WORLD, 3);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == MASTER) printf("%ld primes below %ld\n", primes, (round + 1L) * RANGES_A_ROUND * RANGE);
    fflush(stdout);
  }
  free(books);
  MPI_Finalize();
}
