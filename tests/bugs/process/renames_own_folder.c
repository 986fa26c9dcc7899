/* After a checkpoint the rank renames its working directory, and makes another of that name. Later a child makes a file where it runs. */
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static void await(const char *name) {
    while (access(name, F_OK)) MPI_Barrier(MPI_COMM_WORLD), usleep(20000);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (mkdir("current", 0777) || chdir("current")) return 3;
    await("../saved");
    if (rename("../current", "../year1") || mkdir("../current", 0777)) return 3;
    while (access("../killed", F_OK)) usleep(20000);
    pclose(popen("echo 42 > mean", "r"));
    return MPI_Finalize();
}
