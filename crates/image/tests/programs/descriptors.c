#include "check.h"
#include <sys/stat.h>

static char next(int file) {
    char byte;
    CHECK(read(file, &byte, 1) == 1);
    return byte;
}

int main(void) {
    close(create("work/input", "0123456789"));
    int input = open("work/input", O_RDONLY | O_CLOEXEC), twin = dup(input), apart = open("work/input", O_RDONLY);
    int log = open("work/log", O_WRONLY | O_CREAT | O_APPEND, 0666), output = create("work/output", "");
    int deleted = create("work/deleted", "abcdef");
    unlink("work/deleted");
    lseek(deleted, 1, SEEK_SET);
    int sparse = memfd_create("sparse", 0);
    CHECK(ftruncate(sparse, 1L << 32) == 0 && pwrite(sparse, "far", 3, 1L << 31) == 3);
    char *view = map(4096, READ_WRITE, MAP_SHARED, sparse);
    int ends[2], orphan[2];
    CHECK(pipe2(ends, O_NONBLOCK) == 0 && write(ends[1], "pq", 2) == 2);
    CHECK(pipe(orphan) == 0 && write(orphan[1], "xyz", 3) == 3 && close(orphan[1]) == 0);
    int null = open("/dev/null", O_WRONLY), noise = open("/dev/urandom", O_RDONLY), folder = open("work", O_DIRECTORY);
    int status = open("/proc/self/comm", O_RDONLY);
    /* Standard output is moved away and a file takes its number, and standard input is closed. */
    FILE *out = fdopen(fcntl(1, F_DUPFD, 300), "w");
    dup2(create("work/redirected", ""), 1);
    close(0);

    for (int round = 0; round < 3; round++) {
        view[round] = 'A' + round;
        checkpoint();
        char mapped[4] = "", far[4] = "", name[8] = "";
        view[3 + round] = '!';
        CHECK(pread(sparse, mapped, 1, 3 + round) == 1 && mapped[0] == '!');
        CHECK(pread(sparse, mapped, 3, 0) == 3 && pread(sparse, far, 3, 1L << 31) == 3 && pread(status, name, 7, 0) == 7);
        CHECK(write(log, "l", 1) == 1 && write(output, "o", 1) == 1 && write(1, "r", 1) == 1);
        CHECK(write(ends[1], "r", 1) == 1 && write(null, "n", 1) == 1);
        next(noise);
        int files[] = {input, twin, apart, deleted, ends[0], orphan[0]};
        for (int i = 0; i < 6; i++) fputc(next(files[i]), out);
        fprintf(out, " %s %s %s", mapped, far, name);
        for (const char **path = (const char *[]){"log", "output", "redirected", NULL}; *path; path++) {
            struct stat about;
            CHECK(fstatat(folder, *path, &about, 0) == 0);
            fprintf(out, " %ld", about.st_size);
        }
        for (int file = 0; file < 400; file++)
            if (fcntl(file, F_GETFD) >= 0)
                fprintf(out, " %d:%d:%x", file, fcntl(file, F_GETFD), fcntl(file, F_GETFL) & (O_ACCMODE | O_APPEND | O_NONBLOCK));
        fputc('\n', out);
        fflush(out);
    }
    char byte;
    CHECK(read(orphan[0], &byte, 1) == 0);
}
