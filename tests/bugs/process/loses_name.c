/* Uses open files by other names than they were opened under, and prints what it reads. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void show(const char *path) {
    char text[64] = "";
    struct stat status = {0};
    int file = open(path, O_RDONLY);
    if (stat(path, &status) || read(file, text, sizeof text - 1) < 0) strcpy(text, "error");
    printf("[%s] %ld\n", text, (long)status.st_size);
    close(file);
}

static void by_descriptor(int file) {
    char path[64], target[4096] = "";
    sprintf(path, "/proc/self/fd/%d", file);
    dprintf(file, "first");
    show(path);
    dprintf(file, " second");
    show(path);
    int again = open(path, O_WRONLY | O_TRUNC);
    if (readlink(path, target, sizeof target - 1) > 0) show(target);
    close(file);
    dprintf(again, "third");
    sprintf(path, "/dev/fd/%d", again);
    printf("%ld\n", (long)lseek(again, 0, SEEK_END));
    show(path);
}

static void exchanged(void) {
    char one[] = "/dev/shm/exchanged-XXXXXX", other[] = "/dev/shm/exchanged-XXXXXX";
    close(mkstemp(one));
    int file = mkstemp(other);
    dprintf(file, "before");
    if (renameat2(AT_FDCWD, one, AT_FDCWD, other, RENAME_EXCHANGE)) puts("refused");
    dprintf(file, " after");
    close(file);
    show(one);
    unlink(one), unlink(other);
}

static void in_open_folder(void) {
    char path[64];
    mkdir("folder", 0700);
    sprintf(path, "/proc/self/fd/%d/made", open("folder", O_RDONLY | O_DIRECTORY));
    dprintf(open(path, O_WRONLY | O_CREAT, 0600), "inside");
    show(path), show("folder/made");
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (!strcmp(argv[1], "exchanged")) exchanged();
    else if (!strcmp(argv[1], "folder")) in_open_folder();
    else by_descriptor(fileno(tmpfile())), by_descriptor(open("named", O_WRONLY | O_CREAT, 0600));
    MPI_Finalize();
}
