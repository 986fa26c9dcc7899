/* What the test programs share. Each checks itself, and prints what must not depend on checkpoints. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int checkpoint(void);

#define CHECK(holds) ((holds) ? (void)0 : (fprintf(stderr, "line %d: %s (%m)\n", __LINE__, #holds), _exit(1)))
#define MIB (1L << 20)
#define READ_WRITE (PROT_READ | PROT_WRITE)

static inline char *map(size_t size, int protection, int flags, int file) {
    char *memory = mmap(NULL, size, protection, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
    CHECK(memory != MAP_FAILED);
    return memory;
}

static inline int create(const char *path, const char *contents) {
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0666);
    CHECK(file >= 0 && write(file, contents, strlen(contents)) == (ssize_t)strlen(contents));
    return file;
}
