// Scheduling decides how often the threads read clocks, in the way that argv[1] names. Each step is timed as well, and that time
// is sent and printed, so it must replay exactly. It ends once there is a file named `enough`.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <future>
#include <mpi.h>
#include <omp.h>
#include <string>
#include <thread>
#include <unistd.h>

using namespace std::chrono;

static double chrono_time() { return duration<double>(steady_clock::now().time_since_epoch()).count(); }

int main(int argc, char **argv) {
    int rank, provided;
    std::string way = argv[1];
    MPI_Init_thread(&argc, &argv, way == "spin" ? MPI_THREAD_FUNNELED : MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm helpers;
    MPI_Comm_dup(MPI_COMM_WORLD, &helpers);
    for (int step = 0, go_on = 1; go_on; step++) {
        double took[2] = {-MPI_Wtime() - omp_get_wtime() - chrono_time(), 0}, longest[2];
        if (way == "spin") {
            std::atomic<bool> done{false};
            std::thread helper([&] { usleep(3000), done = true; });
            for (double began = MPI_Wtime(); !done;)
                if (MPI_Wtime() - began > 20) MPI_Abort(MPI_COMM_WORLD, 3);
            helper.join();
            for (double end = MPI_Wtime() + 1e-3; (took[1] = MPI_Wtime()) < end;) {}
        } else if (way == "wait") {
            auto part = std::async(std::launch::async, [&] {
                double own = MPI_Wtime(), last;
                MPI_Allreduce(&own, &last, 1, MPI_DOUBLE, MPI_MAX, helpers);
                usleep(2000);
                return last;
            });
            while (part.wait_for(microseconds(100)) != std::future_status::ready) {}
            took[1] = part.get();
        } else {
#pragma omp parallel num_threads(3)
            {
#pragma omp for schedule(dynamic)
                for (int block = 0; block < 24; block++) MPI_Wtime(), omp_get_wtime(), usleep(200);
#pragma omp master
                took[1] = MPI_Wtime() + omp_get_wtime();
            }
        }
        took[0] += MPI_Wtime() + omp_get_wtime() + chrono_time();
        MPI_Allreduce(took, longest, 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        if (rank == 0) std::printf("step %d %a %a\n", step, longest[0], longest[1]), std::fflush(stdout);
        if (step % 100 == 99) go_on = rank == 0 && access("enough", F_OK) != 0, MPI_Bcast(&go_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
