/* Checkpoints come far more often than these threads wake, and in bursts that leave them no time to lie down again. */
#include "check.h"
#include <poll.h>
#include <sys/select.h>
#include <sys/syscall.h>
#include <time.h>

enum { PLAIN_WAYS = 3, WAYS = 7 };
static atomic_int asleep = WAYS;

/* Nothing near the instruction says which call it makes. */
__attribute__((noipa)) static long without_libc(long number, long a, long b, long c) {
    register long fourth __asm__("r10") = 8;
    long third = c;
    __asm__ volatile("syscall" : "+a"(number), "+d"(third), "+r"(fourth) : "D"(a), "S"(b) : "rcx", "r11", "memory");
    CHECK(third == c && fourth == 8);
    return number;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static atomic_int latest;

static void *doze(void *way) {
    latest = gettid();
    double start = now();
    if (way == (void *)0) CHECK(usleep(300000) == 0);
    if (way == (void *)1) CHECK(poll(NULL, 0, 300) == 0);
    if (way == (void *)2) CHECK(select(0, NULL, NULL, NULL, &(struct timeval){0, 300000}) == 0);
    struct timespec limit = {0, 300000000};
    sigset_t none = {0};
    if (way == (void *)3) CHECK(sigtimedwait(&none, NULL, &limit) < 0 && errno == EAGAIN);
    if (way == (void *)4) CHECK(without_libc(SYS_nanosleep, (long)&limit, 0, 0) == 0);
    if (way == (void *)5) CHECK(without_libc(SYS_poll, 0, 0, 300) == 0);
    if (way == (void *)6) CHECK(without_libc(SYS_rt_sigtimedwait, (long)&none, 0, (long)&limit) == -EAGAIN);
    CHECK(now() - start >= 0.299);
    asleep--;
    return NULL;
}

static int is_asleep(int thread) {
    char text[100];
    sprintf(text, "/proc/self/task/%d/stat", thread);
    int file = open(text, O_RDONLY), length = read(file, text, sizeof text);
    close(file);
    return length < 0 || memmem(text, length, ") S ", 4);
}

int main(void) {
    pthread_t thread;
    /* The plain sleeps come last, so that the first checkpoint may meet them as they lie down. */
    for (long way = WAYS - 1; way >= 0; way--, latest = 0) {
        pthread_create(&thread, NULL, doze, (void *)way);
        while (way >= PLAIN_WAYS && (!latest || !is_asleep(latest))) usleep(100);
    }
    /* A restore begins a sleep again, so those must stop coming. */
    for (int restores = 0; asleep; usleep(10000))
        for (int burst = 0; burst < 3 && restores < 3; burst++) restores += checkpoint();
    puts("awake");
}
