#include "check.h"
#include <immintrin.h>
#include <sched.h>
#include <semaphore.h>

static pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP, plain = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t written = PTHREAD_RWLOCK_INITIALIZER;
static pthread_cond_t ended = PTHREAD_COND_INITIALIZER;
static atomic_int started, over;
static int ends[2];
static sem_t signalled;
static __thread long own;

static void check_own_id(void) {
    cpu_set_t cores;
    pthread_attr_t attributes;
    CHECK(pthread_getaffinity_np(pthread_self(), sizeof cores, &cores) == 0 && CPU_COUNT(&cores) > 0);
    CHECK(pthread_setaffinity_np(pthread_self(), sizeof cores, &cores) == 0);
    CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
}

static void *wait_with_signals_blocked(void *value) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, NULL);
    pthread_setname_np(pthread_self(), "waiter");
    own = (long)value;
    pthread_mutex_lock(&plain);
    started++;
    while (!over) pthread_cond_wait(&ended, &plain);
    pthread_mutex_unlock(&plain);
    pthread_sigmask(SIG_BLOCK, NULL, &all);
    char name[16];
    CHECK(sigismember(&all, SIGTERM) && pthread_getname_np(pthread_self(), name, 16) == 0 && !strcmp(name, "waiter"));
    check_own_id();
    return (void *)own;
}

static void *read_holding_a_lock(void *unused) {
    char byte;
    pthread_rwlock_wrlock(&written);
    started++;
    CHECK(read(ends[0], &byte, 1) == 1 && pthread_rwlock_unlock(&written) == 0);
    return (void *)(long)byte;
}

static void *wait_for_signals(void *unused) {
    sigset_t one;
    sigemptyset(&one);
    sigaddset(&one, SIGUSR1);
    pthread_sigmask(SIG_BLOCK, &one, NULL);
    started++;
    for (int round = 0; round < 3; round++) {
        CHECK(sigwaitinfo(&one, NULL) == SIGUSR1);
        sem_post(&signalled);
    }
    return NULL;
}

/* Each keeps a count in all lanes of a vector register, and another in an integer register. */
#define SPINNER(name, feature, vector, width)                                                                          \
    __attribute__((target(feature))) static void *name(void *unused) {                                                 \
        vector sum = {0};                                                                                              \
        long count = 0;                                                                                                \
        for (started++; !over; count++) {                                                                              \
            sum += 1;                                                                                                  \
            __asm__ volatile("" : "+v"(sum), "+r"(count));                                                             \
        }                                                                                                              \
        for (int lane = 0; lane < width; lane++) CHECK(sum[lane] == count);                                            \
        return NULL;                                                                                                   \
    }
SPINNER(spin_128, "sse2", __m128d, 2)
SPINNER(spin_256, "avx", __m256d, 4)
SPINNER(spin_512, "avx512f", __m512d, 8)

static void *checkpoint_from_here(void *unused) {
    checkpoint();
    check_own_id();
    pthread_exit((void *)5);
}

int main(void) {
    CHECK(pipe(ends) == 0 && sem_init(&signalled, 0, 0) == 0);
    void *(*spin)(void *) = __builtin_cpu_supports("avx512f") ? spin_512 : __builtin_cpu_supports("avx") ? spin_256 : spin_128;
    void *(*routines[])(void *) = {wait_for_signals, wait_with_signals_blocked, read_holding_a_lock, spin};
    pthread_t threads[4], extra;
    for (int i = 0; i < 4; i++) CHECK(pthread_create(&threads[i], NULL, routines[i], (void *)42) == 0);
    while (started < 4) sched_yield();
    void *result;
    for (int round = 0; round < 3; round++) {
        pthread_mutex_lock(&recursive);
        checkpoint();
        CHECK(pthread_mutex_trylock(&recursive) == 0);
        CHECK(pthread_mutex_unlock(&recursive) == 0 && pthread_mutex_unlock(&recursive) == 0);
        check_own_id();
        CHECK(pthread_kill(threads[0], SIGUSR1) == 0 && sem_wait(&signalled) == 0);
        CHECK(pthread_create(&extra, NULL, checkpoint_from_here, NULL) == 0 && pthread_join(extra, &result) == 0);
        CHECK(gettid() == getpid());
        printf("%ld\n", (long)result);
    }
    pthread_mutex_lock(&plain);
    over = 1;
    pthread_cond_broadcast(&ended);
    pthread_mutex_unlock(&plain);
    CHECK(write(ends[1], "x", 1) == 1);
    for (int i = 0; i < 4; i++) {
        CHECK(pthread_join(threads[i], &result) == 0);
        printf("%ld\n", (long)result);
    }
    CHECK(pthread_rwlock_trywrlock(&written) == 0);
}
