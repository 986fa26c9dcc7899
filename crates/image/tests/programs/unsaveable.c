#include "check.h"
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <time.h>

int main(int count, char **arguments) {
    const char *what = arguments[1];
    timer_t timer;
    prctl(PR_SET_NAME, "unsaveable");
    if (!strcmp(what, "socket")) socket(AF_UNIX, SOCK_STREAM, 0);
    if (!strcmp(what, "device")) open("/dev/ptmx", O_RDWR | O_NOCTTY);
    if (!strcmp(what, "timerfd")) timerfd_create(CLOCK_MONOTONIC, 0);
    if (!strcmp(what, "fifo")) mkfifo("work/fifo", 0600), open("work/fifo", O_RDWR);
    if (!strcmp(what, "mapping")) map(4096, READ_WRITE, MAP_SHARED, create("work/shared", "shared"));
    if (!strcmp(what, "timer")) timer_create(CLOCK_MONOTONIC, NULL, &timer);
    pid_t parent = getpid();
    if (!strcmp(what, "child") && fork() == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        return getppid() == parent ? pause() : 0;
    }
    checkpoint();
}
