/* Two ranks and their children use files in the way that argv[1] names. It prints how many looks were stale. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(condition) ((condition) ? (void)0 : (perror(#condition), _exit(3)))
#define STEPS 8

static int rank, stale, asks[2], answers[2];
static const char *way;
static char record[1000000], byte;
static sem_t *semaphore;
static pid_t child;

static int by(const char *name) { return !strcmp(way, name); }
static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
static int create(const char *name) { return open(name, O_RDWR | O_CREAT, 0644); }
static long size_of(const char *name) { struct stat status; return stat(name, &status) ? -1 : status.st_size; }

static int put(int step) {
    int file = create("state");
    MUST(pwrite(file, &step, sizeof step, 0) == sizeof step);
    return close(file);
}

static int is_short(int step) { return size_of("history") != step * (long)sizeof record; }

/* Starts a child that answers with `serve` each time that it is asked. */
static void start(int first, int last, int (*serve)(int)) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR2);
    if (by("signal")) sigprocmask(SIG_BLOCK, &signals, NULL);
    if (by("semaphore")) sem_init(semaphore = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), 1, 0);
    MUST(!(by("socket") ? socketpair(AF_UNIX, SOCK_STREAM, 0, asks) : pipe(asks)) && !pipe(answers) && (child = fork()) >= 0);
    for (int step = first; !child && step <= last; step++) {
        MUST(by("signal") ? sigwaitinfo(&signals, NULL) > 0 : semaphore ? !sem_wait(semaphore) : read(asks[0], &byte, 1) == 1);
        byte = serve(step);
        MUST(write(answers[1], &byte, 1) == 1);
    }
    if (!child) _exit(0);
}

static void *tell(void *unused) {
    if (by("signal")) kill(child, SIGUSR2);
    else if (semaphore) sem_post(semaphore);
    else MUST((by("socket") ? send(asks[1], "?", 1, 0) : write(asks[1], "?", 1)) == 1);
    return unused;
}

static int ask(void) {
    pthread_t thread;
    if (by("thread")) pthread_create(&thread, NULL, tell, NULL), pthread_join(thread, NULL);
    else tell(NULL);
    MUST(read(answers[0], &byte, 1) == 1);
    return byte;
}

static void collect(void) { MUST(waitpid(child, NULL, 0) == child); }

static void rank_reads_child(void) {
    if (rank) return;
    put(0);
    int file = open("state", O_RDONLY), found;
    volatile int *mapped = strstr(way, "mapping") ? mmap(0, sizeof found, PROT_READ, MAP_SHARED, file, 0) : NULL;
    /* As with a pool of workers, no transcript covers such a child. */
    if (by("mapping-beside-shared-memory")) mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int step = 1; step <= STEPS; step++) {
        start(step, step, put);
        MUST(pread(file, &found, sizeof found, 0) > 0);
        if (by("wait")) tell(NULL), collect();
        else ask();
        MUST(mapped || pread(file, &found, sizeof found, 0) > 0);
        stale += (mapped ? *mapped : found) != step;
        if (!by("wait")) collect();
    }
}

/* The child answers by no descriptor. */
static void mapping_follows_child(void) {
    if (rank) return;
    put(0);
    volatile int *mapped = mmap(0, sizeof *mapped, PROT_READ, MAP_SHARED, open("state", O_RDONLY), 0);
    sem_t *done = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    volatile int *flag = (int *)(done + 1);
    sigset_t signals;
    sem_init(done, 1, 0), sigemptyset(&signals), sigaddset(&signals, SIGRTMIN), sigprocmask(SIG_BLOCK, &signals, NULL);
    for (int step = 1, number; step <= STEPS; step++) {
        MUST((child = fork()) >= 0);
        if (!child) put(step), *flag = step, _exit(strstr(way, "sig") ? kill(getppid(), SIGRTMIN) : sem_post(done));
        if (by("sem_wait")) sem_wait(done);
        if (by("sem_timedwait")) sem_timedwait(done, &(struct timespec){time(NULL) + 600});
        if (by("sigwait")) sigwait(&signals, &number);
        if (by("sigwaitinfo")) sigwaitinfo(&signals, NULL);
        while (by("sem_trywait") && sem_trywait(done)) sched_yield();
        while (by("spin") && *flag != step) sched_yield();
        stale += *mapped != step;
        collect();
    }
}

/* The clock's reading delays the write. */
static void append(int file) { MPI_Wtime(), MUST(write(file, record, sizeof record) == sizeof record); }

static void child_reads(int writer) {
    if (rank == 0) start(1, STEPS, is_short);
    int file = rank == writer ? create("history") : -1;
    for (int step = 1; step <= STEPS; step++) {
        if (rank == writer) append(file);
        if (writer) barrier();
        if (rank == 0) stale += ask();
        if (writer) barrier();
    }
    if (rank == 0) collect();
}

static void rank_reads_others_child(void) {
    int file = rank ? create("state") : -1, found = 0;
    for (int step = 1; step <= STEPS; step++) {
        MUST(!rank || pwrite(file, &found, sizeof found, 0) > 0);
        barrier();
        if (rank == 0) start(step, step, put), ask(), collect();
        barrier();
        stale += rank && (pread(file, &found, sizeof found, 0) <= 0 || found != step);
    }
}

/* Rank 0 announces rank 1's writes to a reader outside the job, which answers with a file. */
static void outsider_reads(void) {
    int file = rank ? create("history") : -1;
    char name[32];
    for (int step = 1; step <= STEPS; step++) {
        if (rank == 0) close(create("draft"));
        barrier();
        if (rank) append(file);
        barrier();
        sprintf(name, "ready.%d", step);
        if (rank) continue;
        MUST(by("rename") ? !rename("draft", name) : by("folder") ? !mkdir(name, 0755) : !close(create(name)));
        for (sprintf(name, "taken.%d", step); size_of(name) < 0;) usleep(2000);
    }
}

/* A mapped file is emptied, and then gets its size back. */
static void mapping_is_emptied(void) {
    if (rank == 0) put(0x7777);
    barrier();
    volatile int *mapped = rank ? NULL : mmap(0, sizeof(int), PROT_READ, MAP_SHARED, open("state", O_RDONLY), 0);
    barrier();
    if (rank == by("other")) {
        MUST(by("truncate") ? !truncate("state", 0) : !close(creat("state", 0644)));
        MUST(pwrite(create("state"), "", 1, by("other") ? 0 : 3) == 1);
    }
    barrier();
    stale += mapped && *mapped;
}

static int grow(int step) { return put(step) || truncate("state", 10 * step); }

static void rank_seeks_childs_file(void) {
    for (int step = 1, file = -1; rank == 0 && step <= STEPS; step++) {
        size_of("state");
        start(step, step, grow), ask(), collect();
        stale += (step % 2 ? size_of("state") : lseek(file, 0, SEEK_END)) != 10 * step;
        if (file < 0) file = open("state", O_RDONLY);
    }
}

static void appends_are_whole(void) {
    static char large[3 << 20];
    int file = open("log", O_RDWR | O_CREAT | O_APPEND, 0644);
    memset(large, rank + 1, sizeof large);
    barrier();
    for (int step = 0; step < STEPS; step++) MUST(write(file, large, sizeof large) == sizeof large);
    barrier();
    for (off_t at = 0; pread(file, large, sizeof large, at) > 0; at += sizeof large) stale += !!memcmp(large, large + 1, sizeof large - 1);
}

/* Both ranks write, and then look whether they were first. At most one was. */
static void one_is_first(void) {
    for (int step = 0; step < STEPS; step++) {
        char name[] = {'a' + step, 0}, own = rank + 1, found[2] = "";
        int file = open(name, O_RDWR | O_CREAT | (by("append") ? O_APPEND : 0), 0644);
        barrier();
        lseek(file, 0, SEEK_END), usleep(50000);
        MUST(pwrite(file, &own, 1, rank) == 1 && pread(file, found, 2, 0) > 0);
        int firsts = by("append") ? found[0] == own : !found[!rank];
        MPI_Allreduce(MPI_IN_PLACE, &firsts, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        stale += firsts > 1;
    }
}

static void polls(void) {
    int file = rank ? -1 : create("state"), tries = 0;
    MUST(rank || !ftruncate(file, 8));
    barrier();
    if (rank) usleep(200000), put(0x0101);
    for (char found[2] = ""; rank == 0 && !found[0] && !(stale = ++tries > 2000); usleep(5000)) {
        MUST(pread(file, found, 1, 0) == 1);
        MUST((by("heartbeat") ? pwrite(file, "x", 1, 7) : pread(file, found + 1, 1, 1)) == 1);
    }
}

static void watches(void) {
    put(0), barrier();
    MUST(inotify_add_watch(inotify_init(), "state", IN_MODIFY) >= 0);
}

static void child_reopens(void) {
    MUST(dup2(fileno(tmpfile()), 9) == 9 && write(9, "x\n", 2) == 2);
    stale = pclose(popen("sort /dev/fd/9 | grep -qf - /dev/fd/9", "r")) != 0;
}

/* Each of these calls must fail. */
static void refused(void) {
    put(0);
    if (rank) return;
    if (by("slash")) stale = !link("state", "a/") + !symlink("state", "b/") + (create("c/") >= 0) + !rename("state", "d/");
    else MUST(!symlink("state", "link") && !symlink("gone", "dangling") && !faccessat(AT_FDCWD, "dangling", F_OK, AT_SYMLINK_NOFOLLOW));
    if (by("link")) stale = !fchmodat(AT_FDCWD, "link", 0777, AT_SYMLINK_NOFOLLOW);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    way = argv[2];
    if (!strcmp(argv[1], "rank-reads-child")) rank_reads_child();
    else if (!strcmp(argv[1], "child-reads-rank")) child_reads(0);
    else if (!strcmp(argv[1], "child-reads-other")) child_reads(1);
    else if (!strcmp(argv[1], "rank-reads-others-child")) rank_reads_others_child();
    else if (!strcmp(argv[1], "mapping-is-emptied")) mapping_is_emptied();
    else if (!strcmp(argv[1], "rank-seeks-childs-file")) rank_seeks_childs_file();
    else if (!strcmp(argv[1], "appends-are-whole")) appends_are_whole();
    else if (!strcmp(argv[1], "one-is-first")) one_is_first();
    else if (!strcmp(argv[1], "mapping-follows-child")) mapping_follows_child();
    else if (!strcmp(argv[1], "polls")) polls();
    else if (!strcmp(argv[1], "watches")) watches();
    else if (!strcmp(argv[1], "child-reopens")) child_reopens();
    else if (!strcmp(argv[1], "refused")) refused();
    else MUST(!strcmp(argv[1], "outsider-reads")), outsider_reads();
    MPI_Allreduce(MPI_IN_PLACE, &stale, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d stale\n", stale);
    return MPI_Finalize();
}
