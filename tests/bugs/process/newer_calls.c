/* Puts a line into `log` by the call that the argument names, and waits for the file `end`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/openat2.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int by_openat2(int resolve) {
    struct open_how how = {.flags = O_WRONLY | O_CREAT | O_APPEND, .mode = 0644, .resolve = resolve};
    int (*wrapper)(int, const char *, struct open_how *, size_t) = dlsym(RTLD_DEFAULT, "openat2");
    int log = wrapper ? wrapper(AT_FDCWD, "log", &how, sizeof how) : syscall(SYS_openat2, AT_FDCWD, "log", &how, sizeof how);
    if (log < 0 && errno == ENOSYS && resolve) log = open("log", how.flags, how.mode);
    return write(log, "line\n", 5) == 5;
}

/* As Python 3.14 copies. */
static int by_cloning(void) {
    int from = open("state", O_RDWR | O_CREAT, 0644), log = open("log", O_WRONLY | O_CREAT, 0644);
    return write(from, "line\n", 5) == 5 && (!ioctl(log, FICLONE, from) || (errno == EOPNOTSUPP && write(log, "line\n", 5) == 5));
}

static int by_child(const char *function) {
    int (*spawn)(int *, const char *, void *, void *, char **, char **) = dlsym(RTLD_DEFAULT, function), child;
    char *words[] = {strcmp(function, "pidfd_spawn") ? "sh" : "/bin/sh", "-c", "echo line >> log; exit 7", NULL};
    siginfo_t ending;
    return !spawn(&child, words[0], NULL, NULL, words, environ) && !waitid(P_PIDFD, child, &ending, WEXITED) &&
           ending.si_status == 7 && !close(child);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    const char *way = words[1];
    int is_done = !strcmp(way, "openat2")   ? by_openat2(0)
                  : !strcmp(way, "beneath") ? by_openat2(RESOLVE_BENEATH)
                  : !strcmp(way, "clone")   ? by_cloning()
                                            : by_child(way);
    puts(is_done ? "done" : strerror(errno)), fflush(stdout);
    while (access("end", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
