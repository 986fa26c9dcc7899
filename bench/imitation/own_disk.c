/* Preloaded into an agent whose data folder DISK_PATH is on a disk that others share, it makes that seem a disk of its own.
 *
 * All that the process reads from storage and writes to it counts against DISK_MB_A_SECOND, spilled logs too. Only long reads and
 * writes wait for that. A sync takes what one did on a real disk, idle or beside such writes, unless DISK_REAL_SYNCS is 1. */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "clock.h"

enum { LONG_REQUEST = 64 << 10, IDLE_SYNC = 650000, BUSY_SYNC = 9600000 };

static struct stat disk;
static double a_byte;
static int counters, has_real_syncs;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t busy_until, counted;

__attribute__((constructor)) static void start(void)
{
    if (stat(getenv("DISK_PATH"), &disk) || (counters = open("/proc/self/io", O_RDONLY | O_CLOEXEC)) < 0)
        err(1, "cannot imitate a disk");
    a_byte = 1000 / atof(getenv("DISK_MB_A_SECOND"));
    has_real_syncs = atoi(getenv("DISK_REAL_SYNCS"));
    unsetenv("LD_PRELOAD");
}

static int64_t bytes_so_far(void)
{
    char text[512] = "";
    long bytes_read = 0, bytes_written = 0;
    syscall(SYS_pread64, counters, text, sizeof text - 1, 0);
    const char *figures = strstr(text, "read_bytes:");
    if (!figures || sscanf(figures, "read_bytes: %ld write_bytes: %ld", &bytes_read, &bytes_written) != 2)
        errx(1, "cannot read /proc/self/io");
    return bytes_read + bytes_written;
}

static long request(long call, int descriptor, uintptr_t bytes, size_t count, off_t at)
{
    int64_t began = now(CLOCK_REALTIME);
    long result = syscall(call, descriptor, bytes, count, at);
    struct stat file;
    if (result < LONG_REQUEST || fstat(descriptor, &file) || file.st_dev != disk.st_dev)
        return result;
    pthread_mutex_lock(&lock);
    int64_t total = bytes_so_far(), queued = busy_until + (int64_t)((total - counted) * a_byte);
    int64_t done = busy_until = later(queued, began + (int64_t)(result * a_byte));
    counted = total;
    pthread_mutex_unlock(&lock);
    sleep_until(done);
    return result;
}

ssize_t pread64(int from, void *bytes, size_t count, off_t at)
{
    return request(SYS_pread64, from, (uintptr_t)bytes, count, at);
}

ssize_t pwrite64(int to, const void *bytes, size_t count, off_t at)
{
    return request(SYS_pwrite64, to, (uintptr_t)bytes, count, at);
}

static int sync_by(long call, int descriptor)
{
    if (has_real_syncs)
        return syscall(call, descriptor);
    int64_t began = now(CLOCK_REALTIME);
    sleep_until(began + (__atomic_load_n(&busy_until, __ATOMIC_RELAXED) > began ? BUSY_SYNC : IDLE_SYNC));
    return 0;
}

int fsync(int descriptor) { return sync_by(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_by(SYS_fdatasync, descriptor); }
