/* Rewrites one file for each frame and has a command use it, as programs that drive gnuplot do. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    struct stat frames;
    FILE *plotter = popen(argv[1], "w");
    for (int frame = 0; frame < 2; frame++) {
        FILE *data = fopen("data", "w");
        fprintf(data, "%d\n", frame), fclose(data);
        fputs("cat data >> frames\n", plotter), fflush(plotter);
        for (int waits = 0; waits < atoi(argv[2]) && (stat("frames", &frames) || frames.st_size <= 2 * frame); waits++) usleep(100000);
    }
    pclose(plotter);
    MPI_Finalize();
}
