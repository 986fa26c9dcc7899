/* Computes without any call until a SIGUSR1, twice, and checks that every register and byte of the computation was kept.
 * The lines do not depend on when the signals came. With "threads" it computes in an OpenMP team. */
#include <errno.h>
#include <fenv.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static volatile sig_atomic_t signals;
static void count(int signal) { signals += signal == SIGUSR1; }

/* The sums stay in registers. A leaf keeps `near` in the red zone, and no signal may write to `far`, below that. */
__attribute__((noinline)) static int is_sound_until(int wanted) {
    typedef double Four __attribute__((vector_size(32)));
    volatile char near[64], *far = (char *)__builtin_frame_address(0) - 16384;
    Four sums = {0}, terms = {1, 2, 3, 4};
    long double extended = 0;
    long steps = 0, flaws = 0;
    for (int at = 0; at < 16000; at++) far[at] = near[at % 64] = 77;
    for (; signals < wanted; steps++) {
        sums += terms, extended += 1;
        flaws += near[steps % 64] != 77 || far[steps % 8192] != 77;
    }
    return !flaws && sums[0] == steps && sums[3] == 4.0 * steps && extended == steps;
}

int main(int argc, char **argv) {
    int rank, level;
    static char handlers_stack[1 << 16];
    sigaltstack(&(stack_t){.ss_sp = handlers_stack, .ss_size = sizeof handlers_stack}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count, .sa_flags = SA_ONSTACK}, NULL);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    fesetround(FE_UPWARD);
    for (int round = 1; round <= 2; round++) {
        int flaws = 0, all;
        if (rank == 0) printf("round %d\n", round), fflush(stdout);
        errno = EDOM;
#pragma omp parallel num_threads(2) if (argc > 1) reduction(+ : flaws)
        flaws += !is_sound_until(round);
        flaws += (argc == 1 && errno != EDOM) + (fegetround() != FE_UPWARD);
        MPI_Reduce(&flaws, &all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
        if (rank == 0) printf("%d flaws\n", all), fflush(stdout);
    }
    return MPI_Finalize();
}
