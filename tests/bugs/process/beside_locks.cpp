// What a program with threads may do beside its calls. argv[1] names the way, and argv[2] the thread level.
// It ends once there is a file named `enough`.
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <mutex>
#include <string>
#include <thread>

#include "../../programs/unrecorded.h"

enum { THREADS = 3, ITEMS = 12 };
static std::mutex for_mpi, for_sum;
static std::atomic<bool> may_end;
static int rank, wrong;

static void work() { usleep(unrecorded_time() / 64 % 500); }

// As in unoptimised C++, all mutexes are taken at one place.
__attribute__((noinline)) static void lock(std::mutex &mutex) { mutex.lock(); }

// It is cancelled at once, and comes to no cancellation point before it may end.
static void *lock_until_the_end(void *) {
    while (!may_end) lock(for_sum), for_sum.unlock();
    return &wrong;
}

static void send_among_other_locks(std::mutex &for_mpi, std::mutex &for_sum) {
    std::thread threads[THREADS];
    for (int first = 0; first < THREADS; first++)
        threads[first] = std::thread([&, first] {
            for (int item = first; item < ITEMS; item += THREADS) {
                work();
                for (int left = unrecorded_time() / 64 % 20; left > 0; left--) lock(for_sum), for_sum.unlock();
                lock(for_mpi), MPI_Send(&item, 1, MPI_INT, 1 - rank, item, MPI_COMM_WORLD), for_mpi.unlock();
            }
        });
    for (auto &thread : threads) thread.join();
    for (int item = 0, got; item < ITEMS; wrong += got != item++)
        MPI_Recv(&got, 1, MPI_INT, 1 - rank, item, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    std::string way = argv[1], level = argv[2];
    int provided;
    pthread_t cancelled;
    std::mutex *on_heap = new std::mutex[2];
    MPI_Init_thread(&argc, &argv, level == "multiple" ? MPI_THREAD_MULTIPLE : MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (way == "cancel") pthread_create(&cancelled, nullptr, lock_until_the_end, nullptr), pthread_cancel(cancelled);
    for (int step = 0, go_on = 1; go_on; step++) {
        if (way == "heap") send_among_other_locks(on_heap[0], on_heap[1]);
        else way == "locks" ? send_among_other_locks(for_mpi, for_sum) : work();
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && step % 10 == 0) printf("step %d\n", step), go_on = access("enough", F_OK) != 0;
        MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    void *result = &wrong;
    if (way == "cancel") may_end = true, pthread_join(cancelled, &result);
    wrong += result != &wrong;
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%d wrong\n", wrong);
    MPI_Finalize();
}
