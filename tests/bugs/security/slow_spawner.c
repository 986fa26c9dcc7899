/* Preloaded, it holds up the thread that has started a rank, as a busy machine may. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <unistd.h>

int clone(int (*start)(void *), void *stack, int flags, void *argument, ...) {
    int child = ((__typeof__(clone) *)dlsym(RTLD_NEXT, "clone"))(start, stack, flags, argument);
    usleep(500000);
    return child;
}
