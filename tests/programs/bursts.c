/* Each rank sends every other a burst of nonblocking messages and waits, until there is a file named `enough`. Every word
 * is checked. The bursts differ in length and size, some have strided faces, and some are followed by a sleep. A rank's
 * state takes in clock readings, and each message has a digest of the states that it has sent before.
 *
 * With the argument `even`, every burst is sixteen small messages. At the end rank 1 then begins one more, and never
 * calls MPI again. Rank 0 aborts with code 7 once it has that message. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BURST = 16, MOST_WORDS = 40000, MOST_RANKS = 32, ROUNDS_A_LINE = 200 };

static int even;

static uint64_t mix(uint64_t digest, uint64_t value) { return (digest ^ value ^ digest >> 31) * 0x9e3779b97f4a7c15; }

static int words_in(long round, int place) {
  return even ? 3 : (round + place) % 97 == 0 ? MOST_WORDS : (round + place) % 5 == 0 ? 1500 : 3 + place;
}

/* Runs of so many words alternate with gaps as long. */
static int run_in(long round, int place) {
  int words = words_in(round, place);
  return words < 1500 ? words : (int[]){1, 3 + words / MOST_WORDS, 500, words}[round % 4];
}

static int index_of(int word, int run) { return word + word / run * run; }

int main(int argc, char **argv) {
  int me, ranks, go_on = 1;
  even = argc > 1 && !strcmp(argv[1], "even");
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  uint64_t(*buffers)[BURST][even ? 3 : 2 * MOST_WORDS] = calloc(ranks, sizeof *buffers);
  uint64_t state = me, digests[MOST_RANKS] = {0};
  static MPI_Request requests[2 * BURST * MOST_RANKS];
  static MPI_Status statuses[2 * BURST * MOST_RANKS];
  for (long round = 1; go_on; round++) {
    int burst = even ? BURST : 1 + round * 7 % BURST, started = 0;
    if (!even && (round + 31 * me) % 101 == 0) state = mix(state, MPI_Wtime() * 1e9);
    MPI_Datatype faces[BURST];
    for (int place = 0; place < burst; place++) {
      int words = words_in(round, place), run = run_in(round, place);
      MPI_Type_vector(words / run, run, 2 * run, MPI_UINT64_T, faces + place);
      MPI_Type_commit(faces + place);
      for (int word = 0; word < words; word++) buffers[me][place][index_of(word, run)] = word ? state + (word - 1) * place : digests[me];
    }
    for (int place = 0; place < burst; place++)
      for (int peer = 0; peer < ranks; peer++) {
        if (peer == me) continue;
        MPI_Irecv(buffers[peer][place], 1, faces[place], peer, place, MPI_COMM_WORLD, requests + started++);
        MPI_Isend(buffers[me][place], 1, faces[place], peer, place, MPI_COMM_WORLD, requests + started++);
      }
    if (!even && round % 250 == me) usleep(round % 3000 == me ? 120000 : 1000);
    for (int left = round % 50 ? 0 : started, which; left; left--) MPI_Waitany(started, requests, &which, statuses);
    MPI_Waitall(started, requests, statuses);
    for (int peer = 0; peer < ranks; peer++) {
      uint64_t theirs = buffers[peer][0][index_of(1, run_in(round, 0))];
      for (int place = 0; place < burst; place++)
        for (int word = 0, words = words_in(round, place), run = run_in(round, place); word < words; word++)
          if (buffers[peer][place][index_of(word, run)] != (word ? theirs + (word - 1) * place : digests[peer])) {
            fprintf(stderr, "rank %d has had a wrong message from rank %d in round %ld\n", me, peer, round);
            MPI_Abort(MPI_COMM_WORLD, 3);
          }
      digests[peer] = mix(digests[peer], theirs);
      state = mix(state, theirs);
    }
    for (int place = 0; place < burst; place++) MPI_Type_free(faces + place);
    if (round % ROUNDS_A_LINE == 0) {
      if (me == 0) printf("%ld\n", round / ROUNDS_A_LINE), fflush(stdout);
      if (me == 0 && round % (4 * ROUNDS_A_LINE) == 0) go_on = access("enough", F_OK) != 0;
      MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
  }
  for (int round = 0; even && me < 2; round++) {
    int burst = round < 500 ? BURST : 1;
    for (int place = 0; place < burst; place++)
      if (me) MPI_Isend(&state, 1, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD, requests + place);
      else MPI_Irecv(buffers[1][place], 1, MPI_UINT64_T, 1, 0, MPI_COMM_WORLD, requests + place);
    while (me && burst == 1) pause();
    MPI_Waitall(burst, requests, statuses);
    if (burst == 1) MPI_Abort(MPI_COMM_WORLD, 7);
  }
  MPI_Finalize();
  return 0;
}
