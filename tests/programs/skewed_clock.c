/* A library to preload. It adds the seconds in /dev/shm/skew, two longs, to the time of day and the monotonic clock. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *skew;

__attribute__((constructor)) static void start(void)
{
    int file = shm_open("/skew", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 2 * sizeof(long)) == 0)
        skew = mmap(NULL, 2 * sizeof(long), PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time)
{
    int result = syscall(SYS_clock_gettime, clock, time);
    if (skew && (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC))
        time->tv_sec += skew[clock == CLOCK_MONOTONIC];
    return result;
}
