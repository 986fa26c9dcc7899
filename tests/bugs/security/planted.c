/* A library that, as it is loaded, makes a file with its program's name in FOLDER. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

__attribute__((constructor)) static void leave_mark(void) {
    int folder = open(FOLDER, O_RDONLY);
    close(openat(folder, program_invocation_short_name, O_WRONLY | O_CREAT, 0644));
    close(folder);
}
