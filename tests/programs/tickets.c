/* A dealer hands out tickets in order of arrival, stamped by its clock, and every player keeps its own tally.
 * The tallies match the dealer's only if a restored dealer repeats every choice that a player has seen. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { ASK, TICKET, TICKETS_EACH = 10 };

static uint64_t fold(uint64_t tally, uint64_t ticket)
{
    return (tally ^ ticket) * 0x9e3779b97f4a7c15 + 1;
}

static void deal(int ranks, uint64_t *tallies)
{
    for (int turn = 0; turn < (ranks - 1) * TICKETS_EACH; turn++) {
        MPI_Status status;
        int waiting = 0;
        if (turn % 2)
            MPI_Iprobe(MPI_ANY_SOURCE, ASK, MPI_COMM_WORLD, &waiting, &status);
        MPI_Recv(NULL, 0, MPI_BYTE, waiting ? status.MPI_SOURCE : MPI_ANY_SOURCE, ASK, MPI_COMM_WORLD, &status);
        uint64_t ticket = fold(fold(turn, waiting), (uint64_t)(MPI_Wtime() * 1e6));
        MPI_Send(&ticket, 1, MPI_UINT64_T, status.MPI_SOURCE, TICKET, MPI_COMM_WORLD);
        tallies[status.MPI_SOURCE] = fold(tallies[status.MPI_SOURCE], ticket);
    }
}

static void play(int dealer, uint64_t *tally)
{
    for (int turn = 0; turn < TICKETS_EACH; turn++) {
        uint64_t ticket;
        MPI_Sendrecv(NULL, 0, MPI_BYTE, dealer, ASK, &ticket, 1, MPI_UINT64_T, dealer, TICKET, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        *tally = fold(*tally, ticket);
    }
}

int main(int argc, char **argv)
{
    int rank, ranks, games = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int dealer = ranks - 1;
    uint64_t own = 0, *dealt = calloc(ranks, sizeof *dealt);

    for (int game = 1; game <= games; game++) {
        uint64_t booked;
        if (rank == dealer)
            deal(ranks, dealt);
        else
            play(dealer, &own);
        MPI_Scatter(dealt, 1, MPI_UINT64_T, &booked, 1, MPI_UINT64_T, dealer, MPI_COMM_WORLD);
        int differs = booked != own, disputes;
        MPI_Allreduce(&differs, &disputes, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) {
            printf("game %d: %d disputes\n", game, disputes);
            fflush(stdout);
        }
    }
    MPI_Finalize();
}
