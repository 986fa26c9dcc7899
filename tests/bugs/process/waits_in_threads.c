/* Threads wait in ways that Linux does not resume, until the file `end` appears. Prints the bits of those that returned sooner. */
#define _GNU_SOURCE
#include <linux/aio_abi.h>
#include <mpi.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { FIRST_ON_SOCKET = 6, WAYS = 19 };
ssize_t __recv_chk(int, void *, size_t, size_t, int);
static atomic_int returned;
static int semaphore;
static char much[8 << 20];

static void limit(int socket, int option) { setsockopt(socket, SOL_SOCKET, option, &(struct timeval){600}, sizeof(struct timeval)); }

/* Nobody accepts, so one of the connections must wait. */
static void meet(int connects) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), own;
    bind(listener, (void *)&address, sizeof address), listen(listener, 0), limit(listener, SO_RCVTIMEO);
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    if (!connects) accept(listener, NULL, NULL);
    else do limit(own = socket(AF_INET, SOCK_STREAM, 0), SO_SNDTIMEO); while (!connect(own, (void *)&address, sizeof address));
}

static void *await(void *which) {
    long way = (long)which, number = SYS_semop;
    int ends[2];
    char bytes[8];
    sigset_t none = {0};
    aio_context_t context = 0;
    struct sembuf take = {0, -1};
    struct iovec pieces[] = {{bytes, 2}, {much, sizeof much}};
    struct msghdr message = {.msg_iov = pieces, .msg_iovlen = 2};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    if (way == 0) sigtimedwait(&none, NULL, &(struct timespec){600});
    if (way == 1) sigwaitinfo(&none, NULL);
    if (way == 2) epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 600000);
    if (way == 3) semop(semaphore, &take, 1);
    if (way == 4) __asm__ volatile("syscall" : "+a"(number) : "D"(semaphore), "S"(&take), "d"(1) : "rcx", "r11", "memory");
    if (way == 5) syscall(SYS_io_setup, 1, &context) ? pause() : syscall(SYS_io_getevents, context, 1, 1, much, &(struct timespec){600});
    if (way >= 6 && way <= 8) limit(ends[0], SO_RCVTIMEO);
    if (way >= 8) send(ends[1], "half", 4, 0);
    if (way == 6) recv(ends[0], bytes, 8, 0);
    if (way == 7 && read(ends[0], bytes, 8) >= 0) return NULL;
    if (way == 8 || way == 9) recv(ends[0], bytes, 8, MSG_WAITALL);
    if (way == 10) __recv_chk(ends[0], bytes, 8, 8, MSG_WAITALL);
    if (way == 11) recvfrom(ends[0], bytes, 8, MSG_WAITALL, NULL, NULL);
    if (way == 12) recvmsg(ends[0], &message, MSG_WAITALL);
    if (way == 13) limit(ends[0], SO_SNDTIMEO);
    if (way == 13 || way == 14) send(ends[0], much, sizeof much, 0);
    if (way == 15) sendto(ends[0], much, sizeof much, 0, NULL, 0);
    if (way == 16) sendmsg(ends[0], &message, 0);
    if (way >= 17) meet(way == 18);
    returned |= 1 << way;
    return NULL;
}

int main(int count, char **words) {
    int level;
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
    semaphore = semget(IPC_PRIVATE, 1, 0600);
    for (long way = strcmp(words[1], "sockets") ? 0 : FIRST_ON_SOCKET; way < WAYS; way++) pthread_create(&(pthread_t){0}, NULL, await, (void *)way);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD), puts("step"), fflush(stdout);
    usleep(100000);
    printf("%d\n", returned);
    semctl(semaphore, 0, IPC_RMID);
    return MPI_Finalize();
}
