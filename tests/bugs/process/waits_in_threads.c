/* Threads wait in ways that Linux does not resume, until the file `end` appears. Prints the bits of those that returned sooner. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

static atomic_int returned;

static void *await(void *which) {
    long way = (long)which;
    int ends[2];
    char bytes[8];
    sigset_t none = {0};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (way == 0) sigtimedwait(&none, NULL, &(struct timespec){600});
    if (way == 1) sigwaitinfo(&none, NULL);
    if (way == 2) epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 600000);
    if (way == 3) send(ends[1], "half", 4, 0), recv(ends[0], bytes, 8, MSG_WAITALL);
    if (way > 3) setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){600}, sizeof(struct timeval));
    if (way == 4) recv(ends[0], bytes, 8, 0);
    if (way == 5 && read(ends[0], bytes, 8) >= 0) return NULL;
    returned |= 1 << way;
    return NULL;
}

int main(int count, char **words) {
    int level;
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
    for (long way = 0; way < 3; way++) pthread_create(&(pthread_t){0}, NULL, await, (void *)(way + 3 * !strcmp(words[1], "sockets")));
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD), puts("step"), fflush(stdout);
    usleep(100000);
    printf("%d\n", returned);
    return MPI_Finalize();
}
