// Uses a file without libc, then has the job change `data`, and holds until it is killed. A replay does all that again.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}

int main(int argc, char **argv) {
    char text[120] = "";
    struct stat status = {0};
    long result = 0;
    MPI_Init(&argc, &argv);
    if (!strcmp(argv[1], "stat")) raw(SYS_stat, (long)argv[2], (long)&status, 0);
    else if (!strcmp(argv[1], "ring")) result = raw(SYS_io_uring_setup, 1, (long)text, 0);
    else {
        int reads = !strcmp(argv[1], "read");
        long file = raw(SYS_open, (long)argv[2], reads ? O_RDONLY : O_WRONLY | O_CREAT | O_APPEND, 0644);
        raw(reads ? SYS_read : SYS_write, file, (long)(reads ? text : "raw"), 3);
        raw(SYS_close, file, 0, 0);
    }
    FILE *data = fopen("data", "w");
    fputs("newer", data), fclose(data);
    unlink("removed");
    fclose(fopen("holding", "w"));
    while (access("hold", F_OK) == 0) usleep(10000);
    printf("%s %ld %ld\n", text, (long)status.st_size, result);
    return MPI_Finalize();
}
