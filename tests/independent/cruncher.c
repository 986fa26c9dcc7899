/* A program for cruncher.py. Usage: cruncher PASSES MEGABYTES EXCHANGES FILES
 *
 * Every third rank computes for seconds between two MPI calls, with messages under way and half a line written.
 * Each pass adds to all of its memory and to sums in registers, so a pass that is lost or doubled shows in a closed form.
 * With -fopenmp, one way of computing has threads.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fenv.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <ucontext.h>
#include <unistd.h>

enum { PLAIN, COMPARISON, COROUTINE, CLOCKS, HEAP, THREADS, ALARM, REDUCTION, WAYS };
enum { WORDS = 1 << 17, LETTER = 40000, STACK = 1 << 18 };
typedef uint64_t word;
typedef double lanes __attribute__((vector_size(32)));

static int rank, size, way;
static word passes, words, *memory, added, state, wrong, letters[2][LETTER];
static volatile sig_atomic_t has_rung;

static word mix(word a, word b) {
    a = (a ^ b) * 0x9e3779b97f4a7c15u + b;
    return a ^ a >> 29;
}

static long raw(long call, long a, const void *b, long c) {
    __asm__ volatile("syscall" : "+a"(call) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return call;
}

static void absorb_clock(void) {
    state = mix(state, MPI_Wtime() * 1e9);
}

/* It tells stderr, behind the runtime's back, if it has come to another process on its way. */
static void crunch(void) {
    lanes sums = {0, 1, 2, 3};
    long double wide = 0x1p62L;
    long process = raw(SYS_getpid, 0, 0, 0);
    volatile double one = 1, tiny = 0x1p-80;
    fesetround(FE_UPWARD);
    for (word pass = 0; pass < passes; pass++) {
        word *block = way == HEAP ? malloc(8 + pass % 50 * 4096) : NULL;
        if (block) *(volatile word *)block = pass;
        if (way == CLOCKS && pass % 64 == 0) absorb_clock();
        if (way == THREADS) {
#pragma omp parallel for num_threads(2)
            for (word at = 0; at < WORDS; at++) memory[at] += at | 1;
        } else {
            errno = EDOM;
            for (word at = 0; at < WORDS; at++) memory[at] += at | 1, sums += 1, wide += 1;
            wrong += *(volatile int *)&errno != EDOM;
        }
        wrong += one + tiny == one || (block && *(volatile word *)block != pass);
        free(block);
        long now = raw(SYS_getpid, 0, 0, 0);
        char line[] = "resumed amid way ?\n";
        line[17] = '0' + way;
        if (now != process) raw(SYS_write, 2, line, sizeof line - 1);
        process = now;
    }
    fesetround(FE_TONEAREST);
    word steps = way == THREADS ? 0 : passes * WORDS;
    for (int lane = 0; lane < 4; lane++) wrong += sums[lane] != lane + steps;
    wrong += wide != 0x1p62L + steps;
    added += passes;
}

static int compare(const void *a, const void *b) { return crunch(), a < b; }
static void reduce(void *in, void *out, int *count, MPI_Datatype *type) { (void)in, (void)out, (void)count, (void)type, crunch(); }
static void ring(int signal) { has_rung = signal; }

static void compute(MPI_Op operation) {
    static char stack[STACK];
    ucontext_t here, there;
    int pair[2] = {0, 1};
    if (way == COMPARISON) {
        qsort(pair, 2, sizeof *pair, compare);
    } else if (way == REDUCTION) {
        MPI_Reduce_local(pair, pair + 1, 1, MPI_INT, operation);
    } else if (way == COROUTINE) {
        getcontext(&there);
        there.uc_stack = (stack_t){.ss_sp = stack, .ss_size = STACK}, there.uc_link = &here;
        makecontext(&there, crunch, 0);
        swapcontext(&here, &there);
    } else if (way == ALARM) {
        has_rung = 0;
        setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {1, 500000}}, NULL);
        crunch();
        while (!has_rung) continue;
    } else {
        crunch();
    }
}

/* These follow nothing but a clock, so it may begin to tick. Each message names the one before it. */
static void exchange(long times) {
    static word out[2], last;
    static double time;
    for (word in[2]; times--; last = in[1]) {
        double now = MPI_Wtime();
        wrong += now < time, time = now;
        while (times % 1500 == 1499 && MPI_Wtime() < now + 0.002) state = mix(state, usleep(100));
        out[0] = out[1], out[1] = state = mix(state, now * 1e9);
        MPI_Sendrecv(out, 2, MPI_UINT64_T, (rank + 1) % size, 1, in, 2, MPI_UINT64_T, (rank + size - 1) % size, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        wrong += in[0] != last;
        state = mix(state, in[1]);
    }
}

/* All ranks make theirs in one folder. Appending shows a write that is made twice. */
static void make_files(long files) {
    static long serial;
    for (char name[48]; files--; serial++) {
        snprintf(name, sizeof name, "part.%d.%ld", rank, serial);
        FILE *file = fopen(name, "a");
        wrong += !file || fputs(name, file) < 0 || fclose(file);
    }
}

int main(int count, char **arguments) {
    int provided, stops = 0;
    MPI_Init_thread(&count, &arguments, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (count != 5) MPI_Abort(MPI_COMM_WORLD, 2);
    passes = rank % 3 ? 1 : atol(arguments[1]), words = atol(arguments[2]) * WORDS, state = rank + 1;
    memory = calloc(words, sizeof *memory);
    for (word at = WORDS; at < words; at++) memory[at] = mix(at, at / 2);
    signal(SIGALRM, ring);
    MPI_Op operation;
    MPI_Op_create(reduce, 1, &operation);
    char name[32];
    snprintf(name, sizeof name, "record.%d", rank);
    FILE *streams[2] = {fopen(name, "w"), stdout};
    for (word round = 0; !stops; round++) {
        MPI_Request requests[2];
        MPI_Status statuses[2];
        word before = state;
        /* Half a line of rank 0 would count as a prompt, after which others may print. */
        for (int each = 0; each < (rank ? 2 : 1); each++) fprintf(streams[each], "%d %lx %lx", rank, round, before);
        exchange(atol(arguments[3]));
        make_files(atol(arguments[4]));
        word sent = state;
        for (word at = 0; at < LETTER; at++) letters[0][at] = sent + at;
        MPI_Irecv(letters[1], LETTER, MPI_UINT64_T, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, requests);
        MPI_Isend(letters[0], LETTER, MPI_UINT64_T, (rank + 1) % size, 0, MPI_COMM_WORLD, requests + 1);
        for (int turn = 0; turn < WAYS; turn++) way = rank % 3 ? PLAIN : (turn + round) % WAYS, compute(operation);
        MPI_Waitall(2, requests, statuses);
        for (word at = 0; at < LETTER; at++) wrong += letters[1][at] != letters[1][0] + at;
        for (word at = 0; at < WORDS; at++) wrong += memory[at] != added * (at | 1);
        for (word at = WORDS; at < words; at++) wrong += memory[at]++ != mix(at, at / 2) + round;
        state = mix(state, letters[1][0]);
        word sum;
        MPI_Allreduce(&state, &sum, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
        if (rank == 0) printf("0 %lx %lx", round, before);
        for (int each = 0; each < 2; each++) {
            fprintf(streams[each], " %lx %lx %lx %lx %lx %lx\n", state, sent, letters[1][0], sum, added / passes, wrong);
            fflush(streams[each]);
        }
        if (rank == 0) stops = access("stop", F_OK) == 0;
        MPI_Bcast(&stops, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    fclose(streams[0]);
    return MPI_Finalize();
}
