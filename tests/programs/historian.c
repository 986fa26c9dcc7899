/* Fills its stdout and files with clock readings, in an order that wildcards decide, until a file named `stop` appears.
 * It remembers what it wrote, and aborts if a file has anything else. It needs 4 ranks, each with $1 MiB of ballast. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(holds) \
    if (!(holds)) fprintf(stderr, "step %d: not so: %s\n", step, #holds), MPI_Abort(MPI_COMM_WORLD, 3)

static unsigned char order[1 << 22];
static double times[1 << 18];
static int step, turns;
char *ballast;

static double reading(int file, off_t at) {
    double found = -1;
    return pread(file, &found, sizeof found, at) == sizeof found ? found : -1;
}

static void put(const char *name, int flags) {
    int file = open(name, O_WRONLY | O_CREAT | flags, 0600);
    CHECK(write(file, &times[step], sizeof *times) == sizeof *times && !close(file));
}

static void expect(const char *name, double wanted) {
    int file = open(name, O_RDONLY);
    CHECK(reading(file, 0) == wanted && !close(file));
}

/* Checks the last step's reading and replaces it, far into the file. */
static void rewrite(int file) {
    CHECK(step == 0 || reading(file, 3 << 20) == times[step - 1]);
    CHECK(pwrite(file, &times[step], sizeof *times, 3 << 20) == sizeof *times);
}

/* As a model keeps its restart files and snapshots. */
static void rotate(void) {
    char name[32];
    if (step > 0) {
        expect("restart", times[step - 1]), expect("latest", times[step - 1]);
        snprintf(name, sizeof name, "snapshot.%d/data", step - 1);
        expect(name, times[step - 1]);
        CHECK(!unlink(name));
        *strchr(name, '/') = 0;
        CHECK(!rmdir(name));
    }
    put("restart.new", O_EXCL), put("latest", O_TRUNC);
    CHECK(!rename("restart.new", "restart"));
    snprintf(name, sizeof name, "snapshot.%d", step);
    CHECK(!mkdir(name, 0700));
    put(strcat(name, "/data"), O_EXCL);
}

static void take_turns(int rank, int ranks, int queue) {
    MPI_Status status;
    for (int turn = 1; rank == 0 && turn < ranks; turn++) {
        MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        int next = order[turns++] = status.MPI_SOURCE;
        MPI_Sendrecv(NULL, 0, MPI_BYTE, next, 1, NULL, 0, MPI_BYTE, next, 2, MPI_COMM_WORLD, &status);
    }
    if (rank == 0) return;
    MPI_Sendrecv(NULL, 0, MPI_BYTE, 0, 0, NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, &status);
    CHECK(write(queue, &rank, 1) == 1);
    MPI_Send(NULL, 0, MPI_BYTE, 0, 2, MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    size_t weight = (size_t)atoi(argv[1]) << 20;
    ballast = memset(malloc(weight + 1), rank + 1, weight + 1);
    int queue = open("turns", O_RDWR | O_CREAT | O_APPEND, 0600);
    int own = rank == 1 ? open("state", O_RDWR | O_CREAT, 0600) : rank == 2 ? fileno(tmpfile()) : -1;
    for (int stop = 0; !stop; step++) {
        take_turns(rank, ranks, queue);
        times[step] = MPI_Wtime();
        if (own >= 0) rewrite(own);
        if (rank == 3) rotate();
        if (rank == 0) {
            put("times", O_APPEND);
            printf("step %d at %.9f\n", step, times[step]);
            fflush(stdout);
            usleep(10000);
            stop = access("stop", F_OK) == 0;
        }
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) {
        static unsigned char found[sizeof order];
        CHECK(pread(queue, found, sizeof found, 0) == turns && !memcmp(found, order, turns));
        CHECK(read(open("times", O_RDONLY), found, sizeof found) == step * sizeof *times);
        CHECK(!memcmp(found, times, step * sizeof *times));
    }
    CHECK(ballast[weight] == rank + 1);
    MPI_Finalize();
}
