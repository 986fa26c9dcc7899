/* Looks at an installed name in the given way, before and after it is held, and prints what it has seen. */
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static const char *way, *path;
static long seen;

static void *read_byte(void *at) {
    char byte = 0;
    int file = open(path, O_RDONLY);
    seen = pread(file, &byte, 1, (long)at) == 1 ? byte : -1;
    close(file);
    return NULL;
}

/* Reads while the first thread is in MPI_Recv, and then has the other rank end that. */
static void *read_amid_mpi(void *unused) {
    usleep(200000);
    read_byte(unused);
    close(creat("read", 0666));
    return NULL;
}

static long look(int is_first) {
    struct stat status;
    struct dirent **names;
    char text[2] = "";
    pthread_t thread;
    int code;
    if (!strcmp(way, "size")) return stat(path, &status) ? -1 : status.st_size;
    if (!strcmp(way, "absent") || !strcmp(way, "missing")) return access(path, F_OK);
    if (!strcmp(way, "rights")) return access(path, X_OK);
    if (!strcmp(way, "listing")) return scandir(path, &names, NULL, NULL);
    if (!strcmp(way, "harmless")) return !is_first || scandir(path, &names, NULL, NULL) > 0;
    if (!strcmp(way, "link")) return readlink(path, text, 1) == 1 ? text[0] : -1;
    if (!strcmp(way, "child")) {
        if (!fork()) _exit(execl("/bin/sh", "sh", path, NULL));
        return wait(&code) > 0 ? WEXITSTATUS(code) : -1;
    }
    if (!strcmp(way, "thread") && is_first) {
        pthread_create(&thread, NULL, read_amid_mpi, NULL);
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        pthread_join(thread, NULL);
    } else {
        read_byte((void *)(strcmp(way, "long") ? 0 : 65536L));
    }
    return seen;
}

int main(int argc, char **argv) {
    int rank, level;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    way = argv[1], path = argv[2];
    long first = rank ? 0 : look(1);
    if (rank == 0) puts("holding"), fflush(stdout);
    while (rank == 1 && access("read", F_OK)) usleep(20000);
    if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    for (int is_held = 1; is_held; usleep(20000)) {
        if (rank == 0) is_held = !access("hold", F_OK);
        MPI_Bcast(&is_held, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%s\n", first == look(0) ? "same" : "other");
    return MPI_Finalize();
}
