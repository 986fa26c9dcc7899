// The main thread waits for a helper in slices, as many as scheduling has it. The times reach no message and no output.
#include <chrono>
#include <cstdio>
#include <future>
#include <mpi.h>
#include <thread>

int main(int argc, char **argv) {
    int rank, provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0, total; step < 1000; step++) {
        auto part = std::async(std::launch::async, [=] {
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
            return step + rank;
        });
        while (part.wait_for(std::chrono::microseconds(100)) != std::future_status::ready) {}
        int own = part.get();
        MPI_Allreduce(&own, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) std::printf("step %d %d\n", step, total), std::fflush(stdout);
    }
    MPI_Finalize();
}
