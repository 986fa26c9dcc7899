/* Threads wait amid transfers, whose other halves come once the file `end` appears. Prints the bits of those that were not whole. */
#define _GNU_SOURCE
#include <mpi.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <unistd.h>

enum { FILE_AT_POSITION, FILE_AT_OFFSET, SENT_BATCH, PEEK, PEEK_AT_MESSAGE, STREAM_BATCH, DATAGRAMS, TIMED_DATAGRAMS, WAYS };
enum { SIZE = 4 << 20 };
static atomic_int cut;
static int ends[WAYS][2];
static char much[SIZE], received[SIZE];

static int is_whole(long way, int socket) {
    char bytes[9] = "";
    struct iovec pieces[] = {{bytes, 4}, {bytes + 4, 4}};
    struct mmsghdr batch[] = {{{.msg_iov = pieces, .msg_iovlen = 1}}, {{.msg_iov = pieces + 1, .msg_iovlen = 1}}};
    struct timespec limit = {600};
    off_t offset = 0;
    if (way < SENT_BATCH) {
        int file = memfd_create("much", 0);
        return pwrite(file, much, SIZE, 0) == SIZE && sendfile(socket, file, way == FILE_AT_OFFSET ? &offset : NULL, 2 * SIZE) == SIZE;
    }
    if (way == SENT_BATCH) {
        pieces[0] = (struct iovec){much, SIZE / 2}, pieces[1] = (struct iovec){much + SIZE / 2, SIZE / 2};
        return sendmmsg(socket, batch, 2, 0) == 2 && batch[0].msg_len + batch[1].msg_len == SIZE;
    }
    if (way == PEEK && recv(socket, bytes, 8, MSG_PEEK | MSG_WAITALL) != 8) return 0;
    if (way == PEEK_AT_MESSAGE && recvmsg(socket, &(struct msghdr){.msg_iov = pieces, .msg_iovlen = 2}, MSG_PEEK | MSG_WAITALL) != 8) return 0;
    if (way >= STREAM_BATCH && recvmmsg(socket, batch, 2, MSG_WAITALL, way == TIMED_DATAGRAMS ? &limit : NULL) != 2) return 0;
    return !strcmp(bytes, "halfrest") && (limit.tv_sec < 600) == (way == TIMED_DATAGRAMS);
}

static void *transfer(void *which) {
    long way = (long)which;
    cut |= !is_whole(way, ends[way][0]) << way;
    close(ends[way][0]);
    return NULL;
}

/* Only TCP lets a peek wait for more. */
static void connect_by_tcp(int *pair) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, (void *)&address, sizeof address), listen(listener, 1);
    getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
    connect(pair[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address);
    pair[1] = accept(listener, NULL, NULL);
}

int main(int count, char **words) {
    int level;
    pthread_t threads[WAYS];
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level);
    for (int at = 0; at < SIZE; at++) much[at] = at % 251;
    for (long way = 0; way < WAYS; way++) {
        if (way == PEEK || way == PEEK_AT_MESSAGE) connect_by_tcp(ends[way]);
        else socketpair(AF_UNIX, way >= DATAGRAMS ? SOCK_DGRAM : SOCK_STREAM, 0, ends[way]);
        if (way >= PEEK) send(ends[way][1], "half", 4, 0);
        pthread_create(threads + way, NULL, transfer, (void *)way);
    }
    for (int step = 0; access("end", F_OK); step++) {
        usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
        if (step == 5) puts("waiting"), fflush(stdout);
    }
    for (int way = 0; way < WAYS; way++) {
        if (way >= PEEK) send(ends[way][1], "rest", 4, MSG_NOSIGNAL);
        else cut |= (recv(ends[way][1], received, SIZE, MSG_WAITALL) != SIZE || memcmp(received, much, SIZE)) << way;
        pthread_join(threads[way], NULL);
    }
    printf("%d\n", cut);
    return MPI_Finalize();
}
