/* Sends memory that it has never written, as a structure's padding is: all of the stack below its frame, and blocks from
 * the heap. In between it makes every kind of call. It ends when a file named `stop` appears. */
#define _GNU_SOURCE
#include <dirent.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { STACK = 32 << 10, HEAP = 2 << 10 };

struct padded {
    char flag;
    double value;
};

static int rank, size;
static char incoming[STACK], outgoing[STACK];
static pthread_barrier_t turn;

/* The compiler cannot tell that the bytes have no value. */
static void *unknown(void *bytes) {
    __asm__ volatile("" : "+r"(bytes) : : "memory");
    return bytes;
}

static void pass_on(int tag, const void *bytes, int length) {
    MPI_Sendrecv(bytes, length, MPI_BYTE, (rank + 1) % size, tag, incoming, length, MPI_BYTE, (rank + size - 1) % size,
                 tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

__attribute__((noinline)) static void copy_stack(void) {
    char bytes[STACK];
    memcpy(outgoing, unknown(unknown(&bytes)), STACK);
}

static void send_unwritten(int tag) {
    copy_stack();
    pass_on(tag, outgoing, STACK);
    for (int length = 24; length <= 8 * HEAP; length *= 5) {
        void *block = malloc(length);
        pass_on(100 + tag, unknown(block), length);
        free(block);
    }
}

static void add(void *left, void *right, int *count, MPI_Datatype *type) {
    struct padded sum;
    unknown(&sum);
    sum.flag = 1;
    sum.value = ((struct padded *)left)->value + ((struct padded *)right)->value;
    memcpy(right, unknown(&sum), sizeof sum);
}

/* Snapshots stop this thread with a signal. */
static void *worker(void *unused) {
    for (;;) {
        pthread_barrier_wait(&turn);
        copy_stack();
        pthread_barrier_wait(&turn);
    }
    return NULL;
}

static void use_libc(int step) {
    struct timespec now;
    struct rusage usage;
    struct stat status;
    char name[64];
    clock_gettime(CLOCK_MONOTONIC, &now);
    getrusage(RUSAGE_SELF, &usage);
    getrandom(name, sizeof name, 0);
    gethostname(name, sizeof name);
    snprintf(name, sizeof name, "log.%d", rank);
    FILE *log = fopen(name, "a");
    fprintf(log, "%d %d %ld %f\n", step, getpid(), (long)time(NULL), MPI_Wtime());
    fclose(log);
    stat(name, &status);
    closedir(opendir("."));
}

int main(int argc, char **argv) {
    int stop = 0, flag;
    pthread_t thread;
    MPI_Datatype whole;
    MPI_Op op;
    MPI_Request requests[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    send_unwritten(0);
    MPI_Type_contiguous(sizeof(struct padded), MPI_BYTE, &whole);
    MPI_Type_commit(&whole);
    MPI_Op_create(add, 1, &op);
    pthread_barrier_init(&turn, NULL, 2);
    pthread_create(&thread, NULL, worker, NULL);
    for (int step = 0; !stop; step++) {
        struct padded mine, sum;
        unknown(&mine);
        mine.flag = 0, mine.value = step;
        MPI_Allreduce(&mine, &sum, 1, whole, op, MPI_COMM_WORLD);
        send_unwritten(1);

        MPI_Isend(&sum, 1, whole, (rank + 1) % size, 2, MPI_COMM_WORLD, &requests[0]);
        MPI_Irecv(&mine, 1, whole, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &requests[1]);
        MPI_Testall(2, requests, &flag, unknown(MPI_STATUSES_IGNORE));
        MPI_Waitall(2, requests, unknown(MPI_STATUSES_IGNORE));
        send_unwritten(3);

        use_libc(step);
        send_unwritten(4);

        pthread_barrier_wait(&turn);
        pthread_barrier_wait(&turn);
        pass_on(5, outgoing, STACK);

        if (rank == 0) {
            printf("step %d sum %g\n", step, sum.value);
            fflush(stdout);
            usleep(20000);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return 0;
}
