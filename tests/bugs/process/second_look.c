/* A child prints what the command argv[1] does, or with "raw" the rank reads current/input without libc. The command argv[2] then
   changes the files, and the rank waits while there is a file "hold". */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include "steps.h"

static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

int main(int argc, char **argv) {
    char found[64] = "", command[256];
    FILE *child = NULL;
    MPI_Init(&argc, &argv);
    if (strcmp(argv[1], "raw")) {
        snprintf(command, sizeof command, "echo $(%s)", argv[1]);
        if (!(child = popen(command, "r")) || !fgets(found, sizeof found, child)) return 3;
    } else {
        long file = raw(SYS_open, (long)"current/input", O_RDONLY, 0);
        raw(SYS_read, file, (long)found, sizeof found - 1), raw(SYS_close, file, 0, 0);
    }
    if (system(argv[2])) return 3;
    hold();
    if (child) pclose(child);
    fputs(found, stdout);
    return MPI_Finalize();
}
