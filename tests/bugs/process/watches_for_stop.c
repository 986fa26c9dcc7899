/* A thread that does not use MPI looks for a file until the main thread has done its work. Scheduling decides how often. */
#include <pthread.h>
#include <stdatomic.h>

#include "../../programs/unrecorded.h"
#include "steps.h"

static atomic_int is_done;

static void *watch(void *unused) {
    while (!is_done && fopen("stop", "r") == NULL) usleep(1000 + unrecorded_time() % 5000);
    return unused;
}

int main(int argc, char **argv) {
    int provided;
    pthread_t thread;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    pthread_create(&thread, NULL, watch, NULL);
    usleep(200000 + unrecorded_time() % 1000000);
    is_done = 1;
    pthread_join(thread, NULL);
    fclose(fopen("done", "w"));
    hold();
    MPI_Finalize();
}
