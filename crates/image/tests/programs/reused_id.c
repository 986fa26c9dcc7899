/* The holder is the third thread of the first process, and the second of a restored one, whose third is the rival. */
#include "check.h"
#include <semaphore.h>

static pthread_mutex_t lock = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
static sem_t held;

static void *nothing(void *unused) { return NULL; }

static void *holder(void *unused) {
    pthread_mutex_lock(&lock);
    sem_post(&held);
    for (;;) pause();
    return NULL;
}

static void *rival(void *unused) {
    cpu_set_t cores;
    CHECK(pthread_getaffinity_np(pthread_self(), sizeof cores, &cores) == 0);
    return pthread_mutex_trylock(&lock) == EBUSY ? "busy" : "taken";
}

static void *run(void *(*routine)(void *)) {
    pthread_t thread;
    void *result;
    CHECK(pthread_create(&thread, NULL, routine, NULL) == 0 && pthread_join(thread, &result) == 0);
    return result;
}

int main(void) {
    pthread_t thread;
    sem_init(&held, 0, 0);
    run(nothing);
    pthread_create(&thread, NULL, holder, NULL);
    sem_wait(&held);
    for (int round = 0; round < 2; round++) {
        checkpoint();
        puts(run(rival));
    }
}
