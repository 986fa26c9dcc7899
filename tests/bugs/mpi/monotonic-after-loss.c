/* Once the file `go` exists, each rank checks that its monotonic clock has counted as much as the time of day. */
#include <time.h>
#include <unistd.h>

#include "checks.h"

static double now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void test(void) {
    /* The monotonic readings enclose the others, so a rank that is held up between two does not seem behind. */
    double first = now(CLOCK_MONOTONIC), began = now(CLOCK_REALTIME);
    for (int is_ready = 0, stops = 0; !stops; usleep(50000)) {
        if (me == 0 && !is_ready && (is_ready = now(CLOCK_REALTIME) > began + 4)) puts("ready"), fflush(stdout);
        stops = me == 0 && !access("go", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    double passed = now(CLOCK_REALTIME) - began;
    CHECK(now(CLOCK_MONOTONIC) - first > passed - 2);
}
