/* Makes the attempts in the file that it is given, one a line, and prints each with whether it worked.
   A line is a verb and one or two paths, or `system` or `popen` and a command. A verb that begins with `raw-` goes
   straight to the kernel of the rank's machine. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long raw(long number, long a, long b, long c) {
    long result;
    __asm__ volatile("syscall" : "=a"(result) : "a"(number), "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return result;
}

static int opens(const char *path, int flags) {
    int file = open(path, flags, 0644);
    return file >= 0 && close(file) == 0;
}

static int raw_opens(const char *path, int flags) {
    long file = raw(SYS_open, (long)path, flags, 0644);
    return file >= 0 && raw(SYS_close, file, 0, 0) == 0;
}

static int works(const char *verb, char *rest) {
    if (!strcmp(verb, "system")) return system(rest) == 0;
    if (!strcmp(verb, "popen")) {
        FILE *child = popen(rest, "r");
        for (int byte; (byte = getc(child)) != EOF;) putchar(byte);
        return pclose(child) == 0;
    }
    char *path = strtok(rest, " "), *other = strtok(NULL, " "), agent[64];
    snprintf(agent, sizeof agent, "/proc/%ld/%s", raw(SYS_getppid, 0, 0, 0), path);
    if (!strcmp(verb, "read")) return opens(path, O_RDONLY);
    if (!strcmp(verb, "write")) return opens(path, O_WRONLY | O_CREAT | O_APPEND);
    if (!strcmp(verb, "empty")) return opens(path, O_RDONLY | O_TRUNC);
    if (!strcmp(verb, "update")) return opens(path, O_RDWR);
    if (!strcmp(verb, "fortran")) return opens(path, O_RDWR | O_CREAT) || opens(path, O_RDONLY);
    if (!strcmp(verb, "list")) return opendir(path) != NULL;
    if (!strcmp(verb, "remove")) return remove(path) == 0;
    if (!strcmp(verb, "mkdir")) return mkdir(path, 0755) == 0;
    if (!strcmp(verb, "chmod")) return chmod(path, 0666) == 0;
    if (!strcmp(verb, "fchmod")) return fchmod(open(path, O_RDONLY), 0666) == 0;
    if (!strcmp(verb, "rename")) return rename(path, other) == 0;
    if (!strcmp(verb, "link")) return link(path, other) == 0;
    if (!strcmp(verb, "symlink")) return symlink(path, other) == 0;
    if (!strcmp(verb, "raw-read")) return raw_opens(path, O_RDONLY);
    if (!strcmp(verb, "raw-write")) return raw_opens(path, O_WRONLY | O_CREAT | O_APPEND);
    if (!strcmp(verb, "raw-agent")) return raw_opens(agent, O_RDONLY);
    abort();
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    char line[4096], words[4096];
    for (FILE *attempts = fopen(argv[1], "r"); fgets(line, sizeof line, attempts);) {
        line[strcspn(line, "\n")] = 0;
        char *verb = strtok(strcpy(words, line), " ");
        printf("%s %s\n", works(verb, strtok(NULL, "")) ? "can" : "cannot", line);
    }
    return MPI_Finalize();
}
