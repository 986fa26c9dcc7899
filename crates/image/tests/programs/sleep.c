/* Checkpoints come far more often than these threads wake, and in bursts that leave them no time to lie down again. */
#include "check.h"
#include <poll.h>
#include <sys/select.h>
#include <time.h>

static atomic_int asleep = 3;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void *doze(void *way) {
    double start = now();
    if (way == (void *)0) CHECK(usleep(300000) == 0);
    if (way == (void *)1) CHECK(poll(NULL, 0, 300) == 0);
    if (way == (void *)2) CHECK(select(0, NULL, NULL, NULL, &(struct timeval){0, 300000}) == 0);
    CHECK(now() - start >= 0.299);
    asleep--;
    return NULL;
}

int main(void) {
    pthread_t thread;
    for (long way = 0; way < 3; way++) pthread_create(&thread, NULL, doze, (void *)way);
    /* A restore begins a sleep again, so those must stop coming. */
    for (int restores = 0; asleep; usleep(10000))
        for (int burst = 0; burst < 3 && restores < 3; burst++) restores += checkpoint();
    puts("awake");
}
