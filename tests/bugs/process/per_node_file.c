/* Each node's first rank adds an x to the file argv[2], in the way that argv[1] says. Then rank 0 prints the file's size.
   That is 1 on any placement, but for "log", where every rank does so. */
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include "steps.h"

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

static int rank, size;

static int local_rank(const char *how) {
    MPI_Comm node;
    char own[80] = "", all[size][sizeof own];
    int before = 0;
    if (strcmp(how, "hostname")) {
        MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
        MPI_Comm_rank(node, &before);
        return before;
    }
    gethostname(own, sizeof own);
    MPI_Allgather(own, sizeof own, MPI_CHAR, all, sizeof own, MPI_CHAR, MPI_COMM_WORLD);
    for (int other = 0; other < rank; other++) before += !strcmp(own, all[other]);
    return before;
}

static void add(const char *how, const char *name) {
    char text[4200];
    if (!strncmp(how, "sh ", 3)) {
        CHECK(!setenv("FILE", name, 1) && !system(how + 3));
        return;
    }
    if (!strncmp(how, "child ", 6)) {
        CHECK(!setenv("FILE", name, 1) && !pclose(popen(how + 6, "r")));
        return;
    }
    if (!strcmp(how, "linked")) {
        sprintf(text, "link.%d", rank);
        CHECK(!symlink(name, text));
        name = text;
    }
    int at_end = !strcmp(how, "appended") || !strcmp(how, "linked") || !strcmp(how, "log");
    int file = open(name, O_RDWR | O_CREAT | (at_end ? O_APPEND : 0) | (strcmp(how, "hostname") ? 0 : O_TRUNC), 0644);
    if (!strcmp(how, "sought")) lseek(file, 0, SEEK_END);
    if (!strcmp(how, "read")) CHECK(read(file, text, 9) >= 0);
    CHECK(write(file, "x", 1) == 1 && !close(file));
}

int main(int argc, char **argv) {
    struct stat found;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int adds = local_rank(argv[1]) == 0 || !strcmp(argv[1], "log");
    for (int turn = 0; turn < size; turn++) {
        if (rank == turn && adds) add(argv[1], argv[2]);
        MPI_Barrier(MPI_COMM_WORLD);
        hold();
    }
    CHECK(!stat(argv[2], &found));
    if (rank == 0) printf("size %ld\n", (long)found.st_size);
    MPI_Finalize();
}
