/* As sink.c, but it exits with an error on SIGTERM, as programs with a handler for that do. */
#include "sink.c"

#include <signal.h>
#include <unistd.h>

static void leave(int number)
{
    _exit(128 + number);
}

__attribute__((constructor)) static void catch_sigterm(void)
{
    signal(SIGTERM, leave);
}
