#include "check.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

static int set;

static void *await(void *unused) {
    struct epoll_event event;
    CHECK(epoll_wait(set, &event, 1, 100000) == 1 && event.data.u64 == 0x123456789ab);
    return unused;
}

int main(void) {
    int ends[2], counter;
    eventfd_t count;
    pthread_t thread;
    char text[20] = "";
    set = epoll_create1(EPOLL_CLOEXEC);
    CHECK(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) && write(ends[0], "not yet read", 12) == 12);
    CHECK(!epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &(struct epoll_event){EPOLLIN, {.u64 = 0x123456789ab}}));
    int twin = dup(ends[1]);
    counter = eventfd(2, EFD_SEMAPHORE | EFD_NONBLOCK);
    /* Only since Linux 6.5 can that be saved. */
    char details[400] = "";
    sprintf(details, "/proc/self/fdinfo/%d", counter);
    int file = open(details, O_RDONLY);
    CHECK(read(file, details, sizeof details - 1) > 0 && !close(file));
    if (!strstr(details, "eventfd-semaphore")) close(counter), counter = -1;
    pthread_create(&thread, NULL, await, NULL);
    for (int round = 0; round < 2; round++) usleep(20000), checkpoint();
    CHECK(read(twin, text, 20) == 12 && read(twin, text, 20) < 0 && fcntl(set, F_GETFD) == FD_CLOEXEC);
    CHECK(write(twin, "!", 1) == 1 && !pthread_join(thread, NULL));
    CHECK(counter < 0 || (!eventfd_read(counter, &count) && !eventfd_read(counter, &count) && eventfd_read(counter, &count)));
    puts(text);
}
