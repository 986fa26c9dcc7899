#include "check.h"

static atomic_int over;
static atomic_long started, finished;

static void *work(void *unused) {
    char *volatile memory = malloc(200000);
    memset(memory, 1, 200000);
    free(memory);
    finished++;
    return NULL;
}

static void *spawn(void *unused) {
    while (!over) {
        pthread_t thread;
        started++;
        CHECK(pthread_create(&thread, NULL, work, NULL) == 0 && pthread_join(thread, NULL) == 0);
    }
    return NULL;
}

int main(void) {
    pthread_t spawners[4];
    for (int i = 0; i < 4; i++) pthread_create(&spawners[i], NULL, spawn, NULL);
    for (int round = 0; round < 50; round++) {
        for (long seen = finished; finished < seen + 8;) sched_yield();
        checkpoint();
    }
    over = 1;
    for (int i = 0; i < 4; i++) pthread_join(spawners[i], NULL);
    printf("%ld unfinished\n", started - finished);
}
