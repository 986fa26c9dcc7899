/* Each case prints one line, which is the same on every run under MPICH. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>
#include "steps.h"

static int rank;

static int make(const char *name, const char *text) {
    int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0666);
    return write(file, text, strlen(text)) < 0 ? -1 : file;
}

static long size_of(const char *name) {
    struct stat status;
    return stat(name, &status) ? -1 : status.st_size;
}

static long mapping(void) {
    int file = rank ? make("table", "1") : -1;
    MPI_Barrier(MPI_COMM_WORLD);
    const char *table = rank ? NULL : mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pwrite(file, "2", 1, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    return rank ? 0 : *table - '0';
}

static long own_mapping(void) {
    int file = make("table", "1");
    const char *table = mmap(NULL, 8192, PROT_READ, MAP_SHARED, file, 0);
    pwrite(file, "2", 1, 0), pwrite(file, "3", 1, 5000);
    return 10 * (table[0] - '0') + table[5000] - '0';
}

static long later_writer(void) {
    if (rank) close(make("table", "1"));
    MPI_Barrier(MPI_COMM_WORLD);
    const char *table = rank ? NULL : mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pwrite(open("table", O_WRONLY), "2", 1, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    return rank ? 0 : *table - '0';
}

static long flagged_writer(void) {
    if (rank) close(make("table", "1"));
    MPI_Barrier(MPI_COMM_WORLD);
    const volatile char *table = rank ? NULL : mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    if (!rank) close(make("mapped", ""));
    while (access(rank ? "mapped" : "written", F_OK)) usleep(1000);
    if (rank) pwrite(open("table", O_WRONLY), "2", 1, 0), close(make("written", ""));
    return rank ? 0 : *table - '0';
}

static long restored_mapping(void) {
    if (rank) close(make("table", "1"));
    MPI_Barrier(MPI_COMM_WORLD);
    const volatile char *table = rank ? NULL : mmap(NULL, 1, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    hold();
    long first = rank || system("printf 2 1<> table") ? 0 : *table - '0';
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank) pwrite(open("table", O_WRONLY), "3", 1, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    return rank ? 0 : 10 * first + *table - '0';
}

static long unmasked(void) {
    struct stat status;
    umask(0), fstat(make("result", "public"), &status);
    return status.st_mode & 077;
}

static long renamed_folder(void) {
    mkdir("current", 0777);
    int folder = open("current", O_RDONLY | O_DIRECTORY);
    rename("current", "previous"), mkdir("current", 0777);
    close(openat(folder, "result", O_WRONLY | O_CREAT, 0666));
    return size_of("previous/result") == 0;
}

static long removed_folder(void) {
    mkdir("current", 0777);
    int folder = open("current", O_RDONLY | O_DIRECTORY);
    rename("current", "previous"), mkdir("current", 0777), rmdir("previous"), close(make("current/result", "new"));
    unlinkat(folder, "result", 0);
    return size_of("current/result");
}

/* Rank 0 renames the working directory of rank 1. */
static long renamed_by_another(void) {
    if (rank == 0) mkdir("current", 0777);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) chdir("current");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) rename("current", "previous"), mkdir("current", 0777);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) close(make("result", "new"));
    MPI_Barrier(MPI_COMM_WORLD);
    return size_of("previous/result");
}

/* The digits tell where the source stands, what the offset is, and whether the copy has the right bytes. */
static long copied(void) {
    char text[16] = "";
    int from = make("source", "abcdef"), to = make("copy", "");
    off_t at = 1;
    lseek(from, 2, SEEK_SET);
    sendfile(to, from, NULL, 2), sendfile(to, from, &at, 2), copy_file_range(from, NULL, to, NULL, 1 << 30, 0);
    pread(to, text, 15, 0);
    return 100 * lseek(from, 0, SEEK_CUR) + 10 * at + !strcmp(text, "cdbcef");
}

static long linked_device(void) {
    symlink("/dev/stdout", "log"), symlink("/dev/urandom", "seed");
    long seed;
    close(make("log", "res")), close(make("log", "ult "));
    printf("%ld\n", read(open("seed", O_RDONLY), &seed, sizeof seed));
    MPI_Finalize();
    exit(0);
}

static long masked_command(void) {
    struct stat status;
    umask(077), system("touch result"), stat("result", &status);
    return status.st_mode & 077;
}

static long renamed_mapping(void) {
    int file = make("draft", "1");
    rename("draft", "table");
    volatile char *table = mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0);
    system("printf 2 1<> table");
    return *table - '0';
}

static long reopened(void) {
    close(make("result", "old"));
    FILE *file = freopen(NULL, "a", fopen("result", "r"));
    if (file) fputs("new", file), fclose(file);
    return size_of("result");
}

static long linked(void) {
    char path[40];
    int file = open(".", O_TMPFILE | O_WRONLY, 0666);
    write(file, "new", 3), sprintf(path, "/proc/self/fd/%d", file);
    linkat(AT_FDCWD, path, AT_FDCWD, "result", AT_SYMLINK_FOLLOW);
    return size_of("result");
}

static long rare(void) {
    int file = make("result", "new"), unread = 0;
    lseek(file, 0, SEEK_SET), ioctl(file, FIONREAD, &unread);
    return 100 * unread + 10 * !futimesat(AT_FDCWD, "result", NULL) + !sync_file_range(file, 0, 3, SYNC_FILE_RANGE_WRITE);
}

static long masked(void) {
    struct stat status;
    umask(077), fstat(make("result", "secret"), &status);
    return status.st_mode & 077;
}

static long environment(void) {
    setenv("STEP", "seven", 1), system("printf \"$STEP\" > result");
    return size_of("result");
}

static long child_input(void) {
    int file = make("input", "seven"), status;
    lseek(file, 0, SEEK_SET);
    if (!fork()) dup2(file, 0), execlp("sh", "sh", "-c", "exit $(wc -c)", NULL), _exit(99);
    return wait(&status), WEXITSTATUS(status);
}

static void *write_late(void *unused) { return usleep(300000), close(make("ready", "1")), unused; }

static long thread_file(void) {
    pthread_t thread;
    if (rank == 0) pthread_create(&thread, NULL, write_late, NULL);
    while (rank == 1 && size_of("ready") < 0) usleep(20000);
    MPI_Barrier(MPI_COMM_WORLD);
    return rank == 0 && !pthread_join(thread, NULL);
}

/* The cases from here on wait in hold(), for a fault. */
static long listing(void) {
    struct dirent **names;
    if (rank == 0) mkdir("frames", 0777);
    int before = rank ? 0 : scandirat(AT_FDCWD, "frames", &names, NULL, alphasort);
    if (rank == 0) close(make("frames/0", "1"));
    return hold(), before;
}

static pthread_mutex_t lock;
static void *take(void *unused) { return pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock), unused; }

static long inheriting(void) {
    pthread_mutexattr_t kind;
    pthread_t thread;
    pthread_mutexattr_init(&kind), pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT), pthread_mutex_init(&lock, &kind);
    hold();
    pthread_mutex_lock(&lock), pthread_create(&thread, NULL, take, NULL), usleep(100000), pthread_mutex_unlock(&lock);
    return !pthread_join(thread, NULL);
}

#ifndef VERSION
#define VERSION 1
#endif
static long version(void) { return hold(), VERSION; }

#ifndef APPENDS
#define APPENDS "printf 1 >> steps"
#endif

static long command(void) {
    hold();
    if (rank == 0) system(APPENDS), puts("appended"), fflush(stdout);
    while (access("wait", F_OK) == 0) usleep(20000);
    return size_of("steps");
}

static long scratch(void) {
    int file = open("scratch", O_RDWR), waits = 1;
    hold();
    rename("missing", "scratch"), remove("scratch"), puts("removed");
    while (waits) usleep(20000), waits = access("wait", F_OK) == 0, MPI_Sendrecv(NULL, 0, MPI_INT, 0, 0, NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return close(file);
}

static long temporary(void) {
    FILE *file = tmpfile();
    return hold(), file != NULL;
}

static long input(void) {
    long count = getchar() != EOF;
    for (hold(); getchar() != EOF;) count++;
    return count;
}

static void *send_in_turn(void *tag) {
    for (int step = 0, one = 1; step < 200; step++, usleep(100))
        pthread_mutex_lock(&lock), MPI_Send(&one, 1, MPI_INT, 1, (long)tag, MPI_COMM_WORLD), pthread_mutex_unlock(&lock);
    return NULL;
}

static long critical(void) {
    pthread_t thread;
    int sum = 0, term;
    if (rank == 0) pthread_create(&thread, NULL, send_in_turn, (void *)1), send_in_turn(NULL), pthread_join(thread, NULL);
    for (int step = 0; rank == 1 && step < 400; step++, sum += term) MPI_Recv(&term, 1, MPI_INT, 0, step % 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Bcast(&sum, 1, MPI_INT, 1, MPI_COMM_WORLD), hold(), sum;
}

static const struct {
    const char *name;
    long (*run)(void);
} CASES[] = {
    {"mapping", mapping}, {"renamed-folder", renamed_folder}, {"reopened", reopened}, {"linked", linked}, {"rare", rare},
    {"own-mapping", own_mapping}, {"later-writer", later_writer}, {"restored-mapping", restored_mapping},
    {"flagged-writer", flagged_writer}, {"unmasked", unmasked},
    {"masked", masked}, {"environment", environment}, {"child-input", child_input}, {"thread-file", thread_file},
    {"listing", listing}, {"inheriting", inheriting}, {"version", version}, {"command", command}, {"input", input},
    {"critical", critical}, {"scratch", scratch}, {"temporary", temporary}, {"removed-folder", removed_folder},
    {"renamed-by-another", renamed_by_another}, {"copied", copied}, {"linked-device", linked_device},
    {"masked-command", masked_command}, {"renamed-mapping", renamed_mapping},
};

int main(int argc, char **argv) {
    int provided;
    long result = 1;
    if (!strcmp(argv[1], "again-open")) make("kept", "");
    if (!strncmp(argv[1], "again", 5) && argc == 2) execl(argv[0], argv[0], "again", "now", NULL);
    MPI_Init_thread(&argc, &argv, strcmp(argv[1], "critical") ? MPI_THREAD_FUNNELED : MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (size_t at = 0; at < sizeof CASES / sizeof *CASES; at++)
        if (!strcmp(argv[1], CASES[at].name)) result = CASES[at].run();
    if (rank == 0) printf("result %ld\n", result);
    MPI_Finalize();
}
