/* Ranks that have asked for their node use $TMPDIR in ways that mean the same on any placement. With "own", each prints what it,
   its stdin and its child find in `input`, which a command has copied. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(3)))

static int number_in(FILE *file) {
    int number;
    CHECK(file && fscanf(file, "%d", &number) == 1);
    return number;
}

static void use_as_usual(int rank) {
    MPI_File common;
    char name[] = "draftXXXXXX";
    CHECK(!chdir(getenv("TMPDIR")));
    int draft = mkstemp(name);
    CHECK(write(draft, "x", 1) == 1 && !close(draft) && !unlink(name));
    FILE *file = tmpfile();
    CHECK(file && fputs("x", file) >= 0 && !fclose(file));
    CHECK(!system("mkdir -p objects && echo 'int x;' | cc -xc -c - -o $(mktemp -p objects)"));
    if (rank == 0) CHECK((file = fopen("table", "w")) && fputs("42", file) >= 0 && !fclose(file));
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(number_in(fopen("table", "r+")) == 42 && !system("grep -q 42 0<> table"));
    CHECK(!MPI_File_open(MPI_COMM_WORLD, "common", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &common));
    CHECK(!MPI_File_write_at(common, 0, "head", 4, MPI_CHAR, MPI_STATUS_IGNORE) && !MPI_File_close(&common));
    if (rank == 0) puts("right");
}

int main(int argc, char **argv) {
    int rank;
    MPI_Comm node;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    if (!strcmp(argv[1], "own")) {
        CHECK(!system("cp input $TMPDIR/work/copy"));
        FILE *child = popen("cat $TMPDIR/work/copy", "r");
        printf("%d %d %d\n", number_in(fopen("copy", "r")), number_in(stdin), number_in(child));
        CHECK(!pclose(child));
    } else {
        use_as_usual(rank);
    }
    MPI_Finalize();
}
