/* Times in nanoseconds. */
#pragma once

#include <stdint.h>
#include <time.h>

#define SECOND 1000000000L

static inline int64_t now(clockid_t clock)
{
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static inline int64_t later(int64_t one, int64_t other) { return one > other ? one : other; }

static inline void burn(int64_t time)
{
    for (int64_t until = now(CLOCK_THREAD_CPUTIME_ID) + time; now(CLOCK_THREAD_CPUTIME_ID) < until;) {}
}

static inline void sleep_until(int64_t time)
{
    while (clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){time / SECOND, time % SECOND}, NULL)) {}
}
