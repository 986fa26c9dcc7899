#include "check.h"
#include <setjmp.h>

static sigjmp_buf on_fault;
static void fault(int signal) { siglongjmp(on_fault, 1); }

static int faults(volatile char *address) {
    if (sigsetjmp(on_fault, 1)) return 1;
    (void)*address;
    return 0;
}

static void fill(char *memory, size_t size) {
    for (size_t i = 0; i < size; i++) memory[i] = i * 2654435761u >> 13 | 1;
}

static uint64_t hash(const char *memory, size_t size) {
    uint64_t sum = 0;
    for (size_t i = 0; i < size; i++) sum = sum * 31 + memory[i];
    return sum;
}

static long descend(int depth) {
    volatile char frame[4096];
    frame[0] = depth;
    return depth ? descend(depth - 1) + frame[0] : 0;
}

/* Two pages of the program's file that are not zero there. */
static char initialised[8192] __attribute__((aligned(4096))) = {[0 ... 8191] = 7};

int main(void) {
    signal(SIGSEGV, fault);
    char *dense = map(32 * MIB, READ_WRITE, MAP_PRIVATE, -1), *zeros = map(64 * MIB, READ_WRITE, MAP_PRIVATE, -1);
    fill(dense + 3 * MIB, 8 * MIB);
    fill(dense + 15 * MIB, 16 * MIB);
    memset(zeros, 0, 64 * MIB);
    memset(initialised, 0, 4096);
    char *reserved = map(64L << 30, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE, -1), *hidden = reserved + (40L << 30);
    mprotect(hidden, 4096, READ_WRITE);
    strcpy(hidden, "hidden");
    mprotect(hidden, 4096, PROT_NONE);
    char *shared = map(8192, READ_WRITE, MAP_SHARED, -1), *alias = mremap(shared, 0, 8192, MREMAP_MAYMOVE);
    strcpy(shared, "shared");
    char *unforked = map(4096, READ_WRITE, MAP_PRIVATE, -1);
    madvise(unforked, 4096, MADV_DONTFORK);
    strcpy(unforked, "unforked");
    /* It reaches past the end of its file, and the file is gone by the time of the restore. */
    int file = create("work/data", "data");
    char *data = map(3 * 4096, PROT_READ, MAP_PRIVATE, file);
    char *changed = map(4096, READ_WRITE, MAP_PRIVATE, file);
    close(file);
    char *runtime = mmap((void *)0x200000000000, 0x20000, READ_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    runtime[0] = runtime[0x10000] = 1;

    size_t size = 32 * MIB;
    for (int round = 0; round < 3; round++) {
        *changed = 'D';
        int restored = checkpoint();
        CHECK(*changed == 'D' && madvise(changed, 4096, MADV_DONTNEED) == 0 && *changed == 'd');
        unlink("work/data");
        CHECK(faults(runtime) == restored && runtime[0x10000] == 1);
        CHECK(faults(hidden));
        CHECK(madvise(data, 4096, MADV_DONTNEED) == 0 && !strcmp(data, "data"));
        mprotect(hidden, 4096, PROT_READ);
        printf("%s %s %s %s %d %d\n", hidden, alias, unforked, data, initialised[0], initialised[4096]);
        mprotect(hidden, 4096, PROT_NONE);
        shared[round] = '*';
        dense = mremap(dense, size, size + MIB, MREMAP_MAYMOVE);
        CHECK(dense != MAP_FAILED);
        size += MIB;
        madvise(dense + (4 + round) * MIB, MIB, MADV_DONTNEED);
        printf("%lx %lx %ld\n", hash(dense, size), hash(zeros, MIB), descend(500 * (round + 1)));
        char *end = sbrk(0);
        CHECK(sbrk(MIB) == end);
        fill(end, MIB);
        CHECK(sbrk(-MIB) == end + MIB);
    }
}
