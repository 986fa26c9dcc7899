/* Callbacks of every kind take a logger's mutex, under which another thread asks for its rank. Both threads also replace one
   attribute, and reduce with an operation of their own. The rounds go on until there is a file `enough`. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static pthread_mutex_t log_lock = PTHREAD_MUTEX_INITIALIZER;
static int key;
static MPI_Op op;
static _Atomic int alive;

static int note(void) {
    int rank;
    pthread_mutex_lock(&log_lock);
    usleep(200);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return pthread_mutex_unlock(&log_lock);
}

static int copy(MPI_Comm comm, int key, void *state, void *value, void *new, int *keep) { return *keep = 0, note(); }
static int forget(MPI_Comm comm, int key, void *value, void *state) { return alive--, note(); }
static void handle(MPI_Comm *comm, int *code, ...) { note(); }
static void add(void *from, void *into, int *count, MPI_Datatype *type) { note(), *(int *)into += *(int *)from; }
static int query(void *state, MPI_Status *status) { return note(); }
static int release(void *state) { return note(); }
static int cancel(void *state, int is_complete) { return note(); }

static void *work(void *own) {
    MPI_Comm comm = *(MPI_Comm *)own, twin;
    int me, enough = 0;
    MPI_Comm_rank(comm, &me);
    for (int round = 0; !enough; round++) {
        MPI_Request requests[2];
        int sum;
        for (int line = 0; line < 1 + round % 5; line++) note(), usleep(100);
        alive += 2;
        MPI_Comm_set_attr(MPI_COMM_WORLD, key, 0);
        MPI_Comm_set_attr(comm, key, 0);
        MPI_Comm_dup(comm, &twin);
        MPI_Comm_free(&twin);
        MPI_Comm_call_errhandler(comm, MPI_ERR_OTHER);
        MPI_Iallreduce(&round, &sum, 1, MPI_INT, op, comm, &requests[0]);
        MPI_Grequest_start(query, release, cancel, 0, &requests[1]);
        MPI_Cancel(&requests[1]);
        MPI_Grequest_complete(requests[1]);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        if (sum != 3 * round) abort();
        if (round == 20 && me == 0) fputs("under way\n", stderr);
        enough = me == 0 && !access("enough", F_OK);
        MPI_Bcast(&enough, 1, MPI_INT, 0, comm);
    }
    return 0;
}

int main(void) {
    int level;
    MPI_Comm comms[2];
    pthread_t thread;
    MPI_Errhandler handler;
    MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_create_keyval(copy, forget, &key, 0);
    MPI_Comm_create_errhandler(handle, &handler);
    MPI_Op_create(add, 1, &op);
    for (int at = 0; at < 2; at++) {
        MPI_Comm_dup(MPI_COMM_WORLD, &comms[at]);
        MPI_Comm_set_errhandler(comms[at], handler);
    }
    pthread_create(&thread, 0, work, &comms[1]);
    work(&comms[0]);
    pthread_join(thread, 0);
    if (alive != 3) abort();
    return MPI_Finalize();
}
