/* Ranks use a file in a temporary folder, argv[2], in the way that argv[1] says. It is right on one machine and on many.
   argv[3] may name the file. */
#include <dirent.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include "steps.h"

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

static int rank, size;
static char name[64], folder[32];

static void put(int flags, off_t at) {
    int file = open(name, flags | O_CREAT, 0644), value = rank + 1;
    CHECK(file >= 0 && lseek(file, at, SEEK_SET) == at && write(file, &value, sizeof value) == sizeof value && !close(file));
}

/* As Fortran opens any file. */
static int sum(void) {
    int file = open(name, O_RDWR | O_CREAT, 0644), value, sum = 0;
    while (read(file, &value, sizeof value) == sizeof value) sum += value;
    CHECK(close(file) == 0);
    return sum;
}

static int local_rank(const char *how) {
    MPI_Comm node;
    char own[MPI_MAX_PROCESSOR_NAME] = "", all[size][sizeof own];
    int length, before = 0;
    if (!strcmp(how, "variable")) return atoi(getenv("MPI_LOCALRANKID") ?: "0");
    if (strcmp(how, "processor")) {
        MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
        MPI_Comm_rank(node, &before);
        return before;
    }
    MPI_Get_processor_name(own, &length);
    MPI_Allgather(own, sizeof own, MPI_CHAR, all, sizeof own, MPI_CHAR, MPI_COMM_WORLD);
    for (int other = 0; other < rank; other++) before += !strcmp(own, all[other]);
    return before;
}

static void make(const char *how) {
    if (!strcmp(how, "appended") || !strcmp(how, "log")) put(O_WRONLY | O_APPEND, 0);
    else if (!strcmp(how, "unknown") || !strcmp(how, "variable")) put(O_RDWR, 0);
    else if (!strcmp(how, "exclusive")) unlink(name), put(O_WRONLY | O_EXCL, 0);
    else if (!strcmp(how, "probed")) close(open(name, O_RDWR)), put(O_RDWR | O_TRUNC, 0);
    else if (!strcmp(how, "processor")) put(O_WRONLY | O_TRUNC, 0);
    else if (!strcmp(how, "folder")) CHECK(mkdir(folder, 0700) == 0), put(O_RDWR, 0);
    else if (!strcmp(how, "parts") || !strcmp(how, "emptied")) put(O_RDWR, rank * sizeof rank);
    else if (!strcmp(how, "turns")) put(O_WRONLY | (rank ? O_APPEND : O_TRUNC), 0);
    else if (!strcmp(how, "input") && rank == 0) put(O_RDWR, 0);
}

int main(int argc, char **argv) {
    int total, listed = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    const char *how = argv[1];
    int has_folder = !strcmp(how, "folder"), local = local_rank(how);
    sprintf(folder, "scratch.%d", local);
    sprintf(name, has_folder ? "%s/data" : "%s", folder);
    if (!strcmp(how, "log") || !strcmp(how, "parts")) strcpy(name, "all");
    if (!strcmp(how, "turns") || !strcmp(how, "input")) strcpy(name, "step.000");
    if (argc > 3) strcpy(name, argv[3]);
    CHECK(chdir(argv[2]) == 0);
    if (!strcmp(how, "emptied")) close(creat(strcpy(name, "all"), 0644)), MPI_Barrier(MPI_COMM_WORLD);
    for (int turn = 0; turn < size; turn++) {
        if (rank == turn) make(how);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    int own = strcmp(how, "elected") ? sum() : open(name, O_WRONLY | O_CREAT | O_EXCL, 0644) >= 0;
    MPI_Allreduce(&own, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    for (int turn = 0; has_folder && turn < size; turn++) {
        if (rank == turn) {
            for (DIR *listing = opendir(folder); readdir(listing);) listed++;
            CHECK(listed == 3 && unlink(name) == 0 && rmdir(folder) == 0);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) printf("%d\n", total);
    MPI_Finalize();
}
