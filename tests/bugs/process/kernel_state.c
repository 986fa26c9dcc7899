/* Each case prints one line, which is the same on every run under MPICH. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include "steps.h"

static int rank;

static int make(const char *name) {
    int file = open(name, O_RDWR | O_CREAT, 0666);
    return write(file, "1", 1) < 0 ? -1 : file;
}

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

/* Whether rank 0 finds the record lock of rank 1 after that has called `act`. */
static long is_locked_after(void (*act)(int)) {
    struct flock lock = {.l_type = F_WRLCK};
    int file = make("table");
    meet();
    if (rank) fcntl(file, F_SETLK, &lock), act(file);
    meet();
    long found = !rank && fcntl(file, F_SETLK, &lock);
    return meet(), found;
}

static void close_duplicate(int file) { close(dup(file)); }
static void truncate_by_name(int file) { truncate("table", 1); }
static void map_twice(int file) {
    for (int i = 0; i < 2; i++) munmap(mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0), 1);
}
static long duplicate(void) { return is_locked_after(close_duplicate); }
static long truncated(void) { return is_locked_after(truncate_by_name); }
static long unmapped(void) { return is_locked_after(map_twice); }

static long own_time(void) {
    struct stat status;
    int file = make("table");
    futimens(file, (struct timespec[]){{1}, {1}}), fstat(file, &status), write(file, "2", 1), fstat(file, &status);
    return status.st_mtime > 1;
}

static long removed_mapping(void) {
    int file = make("table");
    meet();
    if (!rank) unlink("table");
    const volatile char *table = rank ? NULL : mmap(NULL, 1, PROT_READ, MAP_SHARED, file, 0);
    hold();
    if (rank) pwrite(file, "2", 1, 0);
    meet();
    return rank ? 0 : *table - '0';
}

static long masked_nameless(void) {
    struct stat status;
    umask(077), fstat(open(".", O_TMPFILE | O_WRONLY, 0666), &status);
    return status.st_mode & 077;
}

/* Rank 0 is in a folder whose parent is renamed. The digits tell whether a file, a command and `getcwd` follow. */
static long entered(void) {
    char top[4096], here[4096];
    getcwd(top, sizeof top);
    if (!rank) mkdir("a", 0777), mkdir("a/in", 0777), chdir("a/in"), symlink("../../hold", "hold");
    hold();
    if (rank) return meet(), 0;
    system("cd ../.. && mv a b && mkdir -p a/in"), close(make("file"));
    system("cd ../.. && mv b c"), system("touch command; cd ../.. && mv c d"), getcwd(here, sizeof here), chdir(top);
    return meet(), 100 * !access("d/in/file", F_OK) + 10 * !access("d/in/command", F_OK) + !strcmp(here + strlen(top), "/d/in");
}

static long entered_removed(void) {
    mkdir("a", 0777), chdir("a"), system("cd .. && rmdir a && mkdir a && touch a/result");
    int kept = unlink("result") != 0;
    return 10 * kept + (!chdir("..") && !access("a/result", F_OK));
}

static long left_removed(void) {
    close(make("input")), mkdir("a", 0777), mkdir("a/in", 0777), chdir("a/in"), rmdir("../in");
    int found = !rmdir("../../a") && !access("../../input", F_OK);
    return 10 * found + (!chdir("../..") && !access("input", F_OK));
}

static _Atomic int has_met;

static void *ask_for_folder(void *unused) {
    for (char here[4096]; !has_met; usleep(1000)) getcwd(here, sizeof here);
    return NULL;
}

/* A replay does not wait for rank 1, so the thread asks less often. */
static long thread_asks(void) {
    pthread_t thread;
    if (rank) return usleep(500000), meet(), hold(), 0;
    mkdir("a", 0777), chdir("a"), symlink("../hold", "hold"), pthread_create(&thread, NULL, ask_for_folder, NULL);
    meet(), has_met = 1, pthread_join(thread, NULL);
    return hold(), !close(make("file"));
}

/* Whether rank 0's file goes to its folder, which is renamed from outside. With `is_seen` the rank has used that since. */
static long entered_elsewhere(int is_seen) {
    char top[4096], go[4200];
    getcwd(top, sizeof top), snprintf(go, sizeof go, "%s/go", top);
    mkdir("a", 0777), chdir("a"), puts("entered"), fflush(stdout);
    while (access(go, F_OK)) usleep(10000), meet();
    if (is_seen) close(make("seen"));
    puts("waiting"), fflush(stdout);
    while (!access(go, F_OK)) usleep(10000), meet();
    return close(make("file")), chdir(top), !access("b/file", F_OK);
}
static long renaming_seen(void) { return entered_elsewhere(1); }
static long renaming_unseen(void) { return entered_elsewhere(0); }

static double seconds(clockid_t clock) {
    struct timespec now;
    return clock_gettime(clock, &now) ? -1 : now.tv_sec + now.tv_nsec / 1e9;
}

static void *work(void *unused) {
    while (seconds(CLOCK_THREAD_CPUTIME_ID) < 0.2) {}
    for (;;) pause();
}

static long others_clock(void) {
    pthread_t thread;
    clockid_t clock, again;
    pthread_create(&thread, NULL, work, NULL), pthread_getcpuclockid(thread, &clock);
    while (seconds(clock) < 0.2) usleep(10000);
    hold();
    pthread_getcpuclockid(thread, &again);
    return 10 * (seconds(clock) >= 0.2) + (seconds(again) >= 0.2);
}

static const struct {
    const char *name;
    long (*run)(void);
} CASES[] = {
    {"duplicate", duplicate}, {"truncated", truncated}, {"unmapped", unmapped}, {"own-time", own_time},
    {"removed-mapping", removed_mapping}, {"masked-nameless", masked_nameless}, {"entered", entered},
    {"entered-removed", entered_removed}, {"others-clock", others_clock}, {"left-removed", left_removed},
    {"thread-asks", thread_asks}, {"renaming-seen", renaming_seen}, {"renaming-unseen", renaming_unseen},
};

int main(int argc, char **argv) {
    int provided;
    long result = -1;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (size_t at = 0; at < sizeof CASES / sizeof *CASES; at++)
        if (!strcmp(argv[1], CASES[at].name)) result = CASES[at].run();
    if (rank == 0) printf("result %ld\n", result);
    MPI_Finalize();
}
