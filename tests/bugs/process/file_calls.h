/* The file calls of file_plans.py. Each is a line of a verb and three words, and gives a line that says all that it has found. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SLOTS = 3, LINE = 1024, MAPPED = 256 };
static int slots[SLOTS] = {-1, -1, -1}, marks = -1, poll_micros = 300;
static char root[LINE / 2], found[LINE], data[1 << 22], *maps[SLOTS];
static sigjmp_buf beyond_end;

#define ON(name, result) if (!strcmp(verb, name)) return result

static char *in_root(const char *folder, const char *name) {
    static char path[LINE];
    return snprintf(path, sizeof path, "%s/%s/%s", root, folder, name), path;
}

static char *filled(long length, long salt) {
    for (long index = 0; index < length; index++) data[index] = 'a' + (salt + index % 7) % 26;
    return data;
}

static long bytes(long length) {
    unsigned hash = 0;
    for (long index = 0; index < length; index++) hash = hash * 31 + data[index];
    return sprintf(found, "%x", hash), length;
}

static long status(int result, const struct stat *it, long with_links) {
    if (S_ISDIR(it->st_mode)) return sprintf(found, "%o", it->st_mode), result;
    /* Only the times that a plan has set are small. */
    long time = it->st_mtime < 9999 ? it->st_mtime : 0;
    return sprintf(found, "%o %ld %ld %ld", it->st_mode, it->st_nlink * with_links, it->st_size, time), result;
}

static long closing(int file, long result) {
    int error = errno;
    return close(file), errno = error, result;
}

static long list(const char *name) {
    struct dirent **entries;
    int count = scandir(name, &entries, NULL, alphasort);
    for (int index = 0; index < count; index++)
        if (*entries[index]->d_name != '.') sprintf(strchr(found, 0), "%s:%d,", entries[index]->d_name, entries[index]->d_type);
    return count < 0 ? -1 : 0;
}

static void on_fault(int number) { siglongjmp(beyond_end, number); }

static long look(const char *map) {
    signal(SIGBUS, on_fault);
    if (!map || map == MAP_FAILED || sigsetjmp(beyond_end, 1)) return errno = EFAULT, -1;
    return memcpy(data, map, MAPPED), bytes(MAPPED);
}

static long await_mark(const char *name, long step) {
    int file = open(in_root("order", name), O_RDONLY);
    for (long last = 0; pread(file, &last, sizeof last, 0) >= 0 && last < step;) usleep(poll_micros);
    return close(file);
}

/* Without opening it, so that its writer stays alone in it. */
static long await_size(const char *name, long size) {
    for (struct stat it; stat(in_root("order", name), &it) || it.st_size < size;) usleep(poll_micros);
    return 0;
}

static long on_slot(const char *verb, int slot, const char *name, long first, long number) {
    int file = slots[slot];
    struct stat it = {0};
    ON("open", (close(file), slots[slot] = open(name, number | O_CLOEXEC, 0644)) < 0 ? -1 : 0);
    ON("close", (slots[slot] = -1, close(file)));
    ON("dup", (close(file), slots[slot] = fcntl(slots[(slot + 1) % SLOTS], F_DUPFD_CLOEXEC, 3)) < 0 ? -1 : 0);
    ON("write", write(file, filled(first, number), first));
    ON("pwrite", pwrite(file, filled(first, number), first, number));
    ON("read", bytes(read(file, data, first)));
    ON("pread", bytes(pread(file, data, sizeof data, first)));
    ON("seek", fstat(file, &it) || S_ISDIR(it.st_mode) ? 0 : lseek(file, first, number));
    ON("ftruncate", ftruncate(file, first));
    ON("fstat", status(fstat(file, &it), &it, number));
    ON("statat", status(fstatat(file, name, &it, 0), &it, number));
    ON("fchmod", fchmod(file, first));
    ON("futimens", futimens(file, (struct timespec[]){{first, 0}, {first, 0}}));
    ON("fsync", fsync(file));
    ON("flock", flock(file, first | LOCK_NB));
    ON("map", (munmap(maps[slot], MAPPED), maps[slot] = mmap(NULL, MAPPED, PROT_READ, MAP_SHARED, file, 0)) == MAP_FAILED ? -1 : 0);
    ON("look", look(maps[slot]));
    abort();
}

static long carry_out(const char *verb, const char *name, const char *other, long number) {
    struct stat it = {0};
    int file;
    ON("put", (file = open(name, number, 0644)) < 0 ? -1 : closing(file, write(file, other, strlen(other))));
    ON("cat", (file = open(name, O_RDONLY)) < 0 ? -1 : closing(file, bytes(read(file, data, sizeof data))));
    ON("stat", status(stat(name, &it), &it, number));
    ON("lstat", status(lstat(name, &it), &it, number));
    ON("readlink", bytes(readlink(name, data, LINE)));
    ON("list", list(name));
    ON("truncate", truncate(name, number));
    ON("chmod", chmod(name, number));
    ON("utime", utimensat(AT_FDCWD, name, (struct timespec[]){{number, 0}, {number, 0}}, 0));
    ON("mkdir", mkdir(name, 0755));
    ON("remove", remove(name));
    ON("rename", rename(name, other));
    ON("link", link(name, other));
    ON("symlink", symlink(name, other));
    ON("chdir", chdir(in_root(".", name)));
    ON("getcwd", getcwd(data, LINE) ? !strcpy(found, data + strlen(root)) : -1);
    ON("flag", mkdir(in_root("order", name), 0755));
    ON("marks", (marks = open(in_root("order", name), O_WRONLY | O_CLOEXEC)) < 0);
    ON("mark", pwrite(marks, &number, sizeof number, 0));
    ON("grow", pwrite(marks, "", 1, number - 1));
    ON("await-mark", await_mark(name, number));
    ON("await-size", await_size(name, number));
    return on_slot(verb, atoi(name), other, atol(other), number);
}

static char *answer(const char *call) {
    static char line[2 * LINE];
    char verb[16], name[64], other[64];
    long number;
    if (sscanf(call, "%15s %63s %63s %ld", verb, name, other, &number) != 4) abort();
    *found = 0;
    long result = carry_out(verb, name, other, number);
    return sprintf(line, "%ld %s\n", result, result < 0 ? strerror(errno) : found), line;
}
