// The parts of recorder.c whose file calls need not wait for the launcher: a log that is reopened, files in a row, a read-only input.

static u64 word_in(const char *name, long at) {
    u64 word = 0;
    int file = open(name, O_RDONLY);
    need(pread(file, &word, 8, 8 * at) >= 0 && !close(file), name);
    return absorb(word), word;
}

// A neighbour empties the log after each stall. To do so more often would keep it from being leased.
static void reopened(void) {
    static double last;
    double now = MPI_Wtime();
    int empties = round_ == 5 || (round_ > 5 && now > last + 2);
    last = now;
    MPI_Allreduce(MPI_IN_PLACE, &empties, 1, MPI_INT, MPI_MAX, WORLD);
    if (empties) {
        int file = open(path("log", right), O_RDONLY);
        long length = lseek(file, 0, SEEK_END);
        note("emptied %ld %lx %lx", round_, length, word_in(path("log", right), length / 8 - 1));
        need(!close(file) && !truncate(path("log", right), 0), "log");
        MPI_Barrier(WORLD);
    }
    u64 word = draw();
    FILE *file = fopen(path("log", rank), "a");
    need(file != NULL, "log");
    note("logged %lx %lx", ftell(file), word);
    need(fwrite(&word, 8, 1, file) && !fclose(file), "log");
    if (round_ % 40 != 7) return;
    for (int number = 5 * rank; number < 5 * rank + 5; number++)
        need((file = fopen(path("piece", number), "w")) && fwrite(&word, 8, 1, file) && !fclose(file), "piece");
    MPI_Barrier(WORLD);
    note("piece %lx %lx", word, word_in(path("piece", 5 * left + 4), 0));
}

// The input's words count up. With a copy of them the rank is large enough to run on while it moves.
// With `reads` it also reads megabytes at odd offsets.
static void mesh(void) {
    enum { WORDS = 1 << 19 };
    static u64 whole[WORDS];
    static int file;
    if (!round_) need((file = open(path("mesh", -1), O_RDONLY)) >= 0 && read(file, whole, sizeof whole) == sizeof whole, "mesh");
    u64 at = draw() % WORDS, word;
    need(pread(file, &word, 8, 8 * at) == 8, "mesh");
    absorb(word), note("mesh %lx %lx %lx", at, word, whole[at]);
    if (!has("reads") || round_ % 8) return;
    static char part[sizeof whole];
    u64 from = draw() % WORDS, length = 2 * WORDS + draw() % (2 * WORDS), shift = draw() % 99;
    long count = pread(file, part + shift, length, from);
    note("mesh %lx %lx %lx", length, count, length + (memcmp(part + shift, (char *)whole + from, length) != 0));
}
