// Parts of recorder.c in which a signal handler or a child appends a numbered word to the file `aside.RANK`. The rank records the word
// that it was told, and all its later payloads depend on it.
#include <signal.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/time.h>
#include <sys/wait.h>

static char aside_path[4096];
static int aside_file;
static u64 asides;
static volatile u64 aside_word, stage;
static volatile sig_atomic_t is_handled;

// By the rank's descriptor if it has one, and in turn by a new one.
static void write_aside(u64 word) {
    u64 entry[] = {asides, word};
    int file = aside_file && asides % 2 ? aside_file : open(aside_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (write(file, entry, sizeof entry) != sizeof entry) _exit(5);
    if (file != aside_file) close(file);
}
// The record is flushed, since the job may be stopped.
static void note_aside(u64 word) { note("aside %lx", word), absorb(word), asides++, fflush(record); }

// ---- signals: an alarm comes while all wait for a rank that is late. With `moments`, its word says how far the rank had come.
static void on_alarm(int number) { write_aside(aside_word += stage), is_handled = 1; }
static void signals(void) {
    if (!round_) {
        need((aside_file = open(strcpy(aside_path, path("aside", rank)), O_WRONLY | O_CREAT | O_APPEND, 0644)) >= 0, "aside");
        signal(SIGALRM, on_alarm);
    }
    aside_word = draw(), stage = is_handled = 0;
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 500 + draw() % 8000}, NULL);
    for (int step = 0; step < (has("moments") ? 4 : 1); step++) {
        if ((round_ + step) % size == rank) usleep(has("moments") ? 2000 : 10000);
        MPI_Barrier(WORLD);
        stage += has("moments");
    }
    while (!is_handled) usleep(200);
    note_aside(aside_word);
}

// ---- children: one child that no record can stand for, in round 5, or with `often` in every tenth. It tells a random word through
// shared memory, after 2 MiB of other output, or before a signal.
static void on_child_signal(int number) {}
static void children(void) {
    static u64 said[1 << 18];
    fflush(record);
    if (has("often") ? round_ % 10 != 5 : round_ != 5) return;
    int way = (rank + asides) % 3, ends[2], status;
    long length = way == 1 ? sizeof said : 8;
    u64 *word = way ? &said[length / 8 - 1] : mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    strcpy(aside_path, path("aside", rank));
    signal(SIGUSR1, way == 2 ? on_child_signal : SIG_DFL);
    need(!pipe(ends), "pipe");
    pid_t child = fork();
    if (!child) {
        getrandom(word, 8, 0), write_aside(*word);
        _exit((way && write(ends[1], said, length) != length) || (way == 2 && kill(getppid(), SIGUSR1)));
    }
    close(ends[1]);
    for (long at = 0, count; way && at < length; at += count) need((count = read(ends[0], (char *)said + at, length - at)) > 0, "read");
    close(ends[0]);
    need(waitpid(child, &status, 0) == child && !status, "child");
    note_aside(*word);
    if (!way) munmap(word, 8);
}
