#!/usr/bin/env -S python3 -B
# Bug A13.
"""The job must hear of a failed write of the child that is the first to use a disk, also if that opens it by a 32-bit call."""
import powercut as pc
from thin_disk import fail_write

# The child takes the redirection out of the command, and makes it itself.
CALL = r"""({
    extern int fork(void), wait(int *), dup2(int, int), execlp(const char *, const char *, ...);
    extern char *mmap(void *, size_t, int, int, int, long);
    enum { READ_WRITE = 3, PRIVATE_ANONYMOUS_32BIT = 0x62, CREAT = 8 };
    int result = CREAT;
    if (!fork()) {
        char *path = mmap(0, 4096, READ_WRITE, PRIVATE_ANONYMOUS_32BIT, -1, 0), start[99], rest[199], command[300];
        sscanf(words[2], "%98[^>]> %999[^;]%198[^\n]", start, path, rest), sprintf(command, "%s%s", start, rest);
        __asm__ volatile("int $0x80" : "+a"(result) : "b"(path), "c"(0644) : "memory", "r8", "r9", "r10", "r11");
        dup2(result, 1), execlp("sh", "sh", "-c", command, NULL);
    }
    wait(&result), result;
})"""

pc.main(lambda lab: fail_write(lab, False, CALL, 1))
