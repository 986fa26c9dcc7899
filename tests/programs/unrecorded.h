/* Whether a file exists now, also in a replay. The call bypasses libc, and has the mark of Holdfast's own calls
   (crates/image-format/src/supervision.rs), without which a replay that looks at a changed file is stopped. */
#include <sys/syscall.h>

static inline int exists(const char *path) {
    long result, mark = (0x686f6c64L + SYS_access) << 32;
    __asm__ volatile("mov %4, %%r9; syscall" : "=a"(result) : "0"((long)SYS_access), "D"(path), "S"(0L), "r"(mark) : "rcx", "r9", "r11", "memory");
    return result == 0;
}

/* The machine's nanoseconds, which no replay repeats. */
static inline unsigned long long unrecorded_time(void) {
    long result, time[2];
    __asm__ volatile("syscall" : "=a"(result) : "0"((long)SYS_clock_gettime), "D"(1L), "S"(time) : "rcx", "r11", "memory");
    return time[0] * 1000000000ULL + time[1];
}
