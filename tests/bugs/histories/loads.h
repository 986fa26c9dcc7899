// The parts of recorder.c that give the runtime much to carry: large images, large messages, many clock readings, uneven work.
#include <sys/mman.h>

// ---- field: each page follows from its key, and is checked against that before it changes and at the end.
enum { PAGES = 3072, PAGE = 512 };
static u64 (*pages)[PAGE], page_keys[PAGES];

// Kinds of data that are packed in different ways: zeros, smooth and noisy doubles, floats, small integers, noise, a mask.
static void make_page(u64 *words, u64 key) {
    for (u64 at = 0; at < PAGE; at++) {
        union { float two[2]; u64 word; } floats = {{key % 97 + at * 0.01f, -(float)at}};
        u64 noise = mix(key + at);
        u64 kinds[] = {0, bits(35.0 + (key % 1000 + at) * 1e-3), bits((noise >> 11) * 0x1p-53 - 0.5), floats.word, key % 4096 + at, noise,
                       at / 40 % 2 ? ~0ul : bits(1e-300 * at), noise >> key / 8 % 64};
        words[at] = kinds[key % 8];
    }
}
static int is_spoilt(long page) {
    u64 expected[PAGE];
    return make_page(expected, page_keys[page]), memcmp(expected, pages[page], sizeof expected) != 0;
}
static void field(void) {
    if (!round_) need((pages = mmap(NULL, PAGES * sizeof *pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED, "mmap");
    int spoilt = is_spoilt(draw() % PAGES), count = round_ ? 24 : PAGES;
    for (long k = 0; k < count; k++) {
        // The last quarter is written only once.
        long page = round_ ? draw() % (PAGES / 4 * 3) : k;
        spoilt += is_spoilt(page), page_keys[page] = draw();
        if (page_keys[page] % 64) make_page(pages[page], page_keys[page]);
        else need(!madvise(pages[page], sizeof *pages, MADV_DONTNEED), "madvise");
    }
    note("pages %x %x", count + 1, spoilt);
}
static void close_field(void) {
    int spoilt = 0;
    for (long page = 0; page < PAGES; page++) spoilt += is_spoilt(page);
    note("pages %x %x", PAGES, spoilt);
}

// ---- large: up to 4 MiB a message, whole or with gaps, and collectives. Each buffer is overwritten as soon as MPI allows.
static void large(void) {
    enum { LONGEST = 1 << 19, RUN = 16 };
    static u64 out[LONGEST], in[LONGEST];
    MPI_Status status;
    u64 common = mix(round_), key = draw();
    int count = (LONGEST >> common % 8) - common / 8 % 999, each = count / size;
    fill(out, count, key);
    if (round_ % 5 < 2) {
        MPI_Request requests[2];
        sent(right, 40, out, count);
        MPI_Irecv(in, LONGEST, U64, left, 40, WORLD, &requests[0]), MPI_Isend(out, count, U64, right, 40, WORLD, &requests[1]);
        MPI_Wait(&requests[1], &status), memset(out, 1, 8 * count), MPI_Wait(&requests[0], &status);
        got(left, 40, in, count);
    } else if (round_ % 5 == 2) {
        MPI_Datatype gaps;
        int runs = count / RUN / 2;
        MPI_Type_vector(runs, RUN, 2 * RUN, U64, &gaps), MPI_Type_commit(&gaps);
        for (long run = 0; run < runs; run++) fill(in + run * RUN, RUN, key + 2 * run * RUN);
        sent(left, 41, in, runs * RUN);
        MPI_Sendrecv(out, 1, gaps, left, 41, in, LONGEST, U64, right, 41, WORLD, &status);
        MPI_Type_free(&gaps), got(right, 41, in, runs * RUN);
    } else if (round_ % 5 == 3) {
        for (int to = 0; to < size; to++) sent(to, 42, out + to * each, each);
        MPI_Alltoall(out, each, U64, in, each, U64, WORLD);
        for (int from = 0; from < size; from++) got(from, 42, in + from * each, each), sent(from, 43, out, each);
        MPI_Allgather(out, each, U64, in, each, U64, WORLD);
        for (int from = 0; from < size; from++) got(from, 43, in + from * each, each);
    } else {
        int root = common % size;
        u64 off = 0;
        MPI_Allreduce(out, in, count, U64, MPI_SUM, WORLD);
        for (long at = 0; at < count; at++) off |= in[at] - at * size ^ in[0];
        note("sum l %lx %lx", key, in[0] ^ off);
        for (int to = 0; rank == root && to < size; to++) sent(to, 44, out, count);
        MPI_Bcast(out, count, U64, root, WORLD), got(root, 44, out, count);
    }
    memset(out, 1, 8 * count);
}

// ---- timed: named neighbours, whose short messages depend on a clock reading and on a count of polls from just before.
static void timed(void) {
    for (int step = 0; step < 16; step++) {
        int side = step % 2, to = side ? right : left, from = side ? left : right, done = 0;
        u64 out = absorb(bits(MPI_Wtime())), in, polls = 0;
        MPI_Request request;
        sent(to, 2 + side, &out, 1);
        MPI_Irecv(&in, 1, U64, from, 2 + side, WORLD, &request), MPI_Send(&out, 1, U64, to, 2 + side, WORLD);
        while (step % 4 == 3 && !done && polls++ < 20) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        got(from, 2 + side, &in, 1), absorb(polls);
    }
}

// ---- far: most bytes go to the fourth rank on, so consecutive ranks are the wrong ones to share a machine.
static void far(void) {
    static u64 out[MOST], in[MOST];
    int to = (rank + 4) % size, from = (rank + 4 * size - 4) % size;
    fill(out, MOST / 4, draw()), sent(to, 45, out, MOST / 4);
    MPI_Sendrecv(out, MOST / 4, U64, to, 45, in, MOST / 4, U64, from, 45, WORLD, MPI_STATUS_IGNORE);
    got(from, 45, in, MOST / 4), usleep(15000);
}

// ---- uneven: rank 0 computes, and the other machines have time to spare.
static void uneven(void) {
    for (int k = 0; !rank && k < 2000000; k++) draw();
}
