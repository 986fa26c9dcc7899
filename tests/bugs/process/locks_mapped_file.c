/* Locks and maps files in the folder argv[1], and says after each step whether another description could take the lock. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

enum { SIZE = 4096, WRITABLE = PROT_READ | PROT_WRITE };
static char path[256];

static int make(const char *folder, const char *name) {
    snprintf(path, sizeof path, "%s/%s", folder, name);
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
    if (file < 0 || ftruncate(file, 2 * SIZE)) abort();
    return file;
}

static char *map(int file, int access) {
    char *start = mmap(NULL, SIZE, access, MAP_SHARED, file, 0);
    if (start == MAP_FAILED) abort();
    return start;
}

static void probe(const char *step) {
    int other = open(path, O_RDWR);
    printf("%s: %s\n", step, other < 0 ? "missing" : flock(other, LOCK_EX | LOCK_NB) ? "held" : "free");
    close(other);
}

static int set_range(int file, int command, short kind, off_t start, off_t length) {
    return fcntl(file, command, &(struct flock){.l_type = kind, .l_start = start, .l_len = length});
}

static void probe_range(int other, const char *step) {
    printf("%s:", step);
    for (off_t start = 0; start < 2; start++) {
        struct flock found = {.l_type = F_WRLCK, .l_start = start, .l_len = 1};
        printf(" %d", fcntl(other, F_OFD_GETLK, &found) ? -1 : found.l_type);
    }
    puts("");
}

static void writable(const char *folder) {
    int file = make(folder, "closed");
    flock(file, LOCK_EX);
    char *start = map(file, WRITABLE);
    probe("mapped"), close(file), probe("closed"), munmap(start, SIZE), probe("unmapped"), unlink(path);

    flock(file = make(folder, "unlocked"), LOCK_EX), start = map(file, WRITABLE);
    flock(file, LOCK_EX), probe("locked twice"), flock(file, LOCK_UN), probe("unlocked");
    flock(file, LOCK_EX), close(file), probe("locked again"), munmap(start, SIZE), probe("unmapped"), unlink(path);

    flock(file = make(folder, "duplicated"), LOCK_SH), start = map(file, WRITABLE);
    int duplicate = dup(file);
    close(file), munmap(start, SIZE), probe("duplicated"), close(duplicate), probe("both closed"), unlink(path);

    set_range(file = make(folder, "ranges"), F_SETLK, F_WRLCK, 0, 2), start = map(file, WRITABLE);
    int other = open(path, O_RDWR);
    probe_range(other, "mapped"), set_range(file, F_SETLKW, F_RDLCK, 1, 1), probe_range(other, "weakened");
    set_range(file, F_SETLK, F_UNLCK, 0, 1), probe_range(other, "shortened"), close(file), probe_range(other, "closed");
    munmap(start, SIZE), close(other), unlink(path);
}

static void read_only(const char *folder) {
    int file = make(folder, "moved"), nameless = MAP_PRIVATE | MAP_ANONYMOUS;
    char *start = map(file, PROT_READ), *room = mmap(NULL, SIZE, PROT_NONE, nameless, -1, 0);
    flock(file, LOCK_EX), close(file), mremap(start, SIZE, SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, room);
    munmap(start, SIZE), probe("moved"), munmap(room, SIZE), probe("unmapped");

    flock(file = make(folder, "covered"), LOCK_EX), start = map(file, PROT_READ), close(file), probe("closed");
    mmap(start, SIZE, PROT_NONE, nameless | MAP_FIXED, -1, 0), probe("covered");
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    writable(words[1]), read_only(".");
    return MPI_Finalize();
}
