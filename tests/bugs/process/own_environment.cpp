// What a program may expect of its own stack, floating-point state and memory. Rank 0 prints a line at each step until told to stop.
#include <alloca.h>
#include <cassert>
#include <cfenv>
#include <cstdio>
#include <cstring>
#include <fcntl.h>
#include <mpi.h>
#include <semaphore.h>
#include <string>
#include <sys/mman.h>
#include <thread>
#include <unistd.h>
#include <vector>

#include "../../programs/unrecorded.h"

static void *callbacks_frame;
static void fail(MPI_Comm *, int *, ...) { callbacks_frame = __builtin_frame_address(0); throw 1; }

static void add_deeply(void *left, void *right, int *, MPI_Datatype *) {
    volatile char *work = (char *)alloca(100 << 20);
    for (int at = 0; at < 100 << 20; at += 1 << 20) work[at] = 0;
    *(int *)right += *(int *)left;
}

static void use_callbacks() {
    MPI_Op deep;
    MPI_Errhandler throwing;
    int sum = 1;
    MPI_Op_create(add_deeply, 1, &deep), MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, deep, MPI_COMM_WORLD);
    MPI_Comm_create_errhandler(fail, &throwing), MPI_Comm_set_errhandler(MPI_COMM_WORLD, throwing);
    try { MPI_Send(&sum, 1, MPI_INT, 99, 0, MPI_COMM_WORLD); } catch (int) {}
    // The library has kept off this stack.
    assert(sum == 2 && (char *)&sum - (char *)callbacks_frame > 1L << 32);
}

extern "C" __attribute__((noinline)) int send_load() {
    unsigned long long load = unrecorded_time();
    return 1 + MPI_Bcast(&load, 1, MPI_UNSIGNED_LONG_LONG, 0, MPI_COMM_WORLD);
}

int main(int, char **words) {
    int rank, is_over = 0;
    std::string mode = words[1], name = "/own-environment-" + std::to_string(getpid());
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char *shared = (char *)mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    shared[40 << 20] = 7;
    if (mode == "memory") {
        std::vector<double> field(8 << 20, 1.0);
        MPI_Reduce(rank ? field.data() : MPI_IN_PLACE, field.data(), field.size(), MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
    }
    if (mode == "private" || mode == "named") assert(sem_open(name.c_str(), O_CREAT | O_EXCL, 0600, 1) != SEM_FAILED);
    if (mode == "named") MPI_Barrier(MPI_COMM_WORLD);
    sem_unlink(name.c_str()), feclearexcept(FE_ALL_EXCEPT);
    if (mode == "flags" && rank) feenableexcept(FE_ALL_EXCEPT);
    for (int step = 0; !is_over; step++) {
        if (mode == "callbacks") use_callbacks();
        if (mode == "load") send_load();
        if (mode == "clock" && unrecorded_time() / 1000 % 2) MPI_Wtime();
        usleep(step % 2 == rank ? 10000 : 0), is_over = !rank && !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0) puts("step"), fflush(stdout);
        assert(mode != "flags" || !fetestexcept(FE_ALL_EXCEPT));
    }
    unsigned char resident;
    assert(shared[40 << 20] == 7 && !mincore(shared, 1, &resident));
    if (rank == 1 && resident & 1) puts("filled");
    MPI_Finalize();
    if (mode == "race") {
        static volatile int raced;
        std::thread other([] { raced = 1; });
        usleep(100000), raced = 2, other.join();
    }
    if (mode == "overrun") (new volatile char[4])[4 + rank] = 1;
}
