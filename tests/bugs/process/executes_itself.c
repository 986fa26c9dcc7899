/* Reads a clock, logs a line and sets a variable, executes itself again, and sends the time before and after it holds. */
#include <stdlib.h>
#include "steps.h"

int main(int argc, char **argv) {
    if (argc == 1) {
        char now[40];
        sprintf(now, "%.0f", 1e6 * MPI_Wtime() + getpid());
        FILE *log = fopen("log", "ae");
        fputs("before\n", log), fflush(log);
        setenv("NOW", now, 1);
        execl("/proc/self/exe", argv[0], "again", NULL);
        return 9;
    }
    char said[40];
    FILE *child = popen("echo child >> log; echo $NOW", "r");
    if (!fgets(said, sizeof said, child) || pclose(child) || system("test -n \"$NOW\"")) return 8;
    MPI_Init(&argc, &argv);
    double own = atof(said) + MPI_Wtime(), first, second;
    MPI_Allreduce(&own, &first, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    hold();
    MPI_Allreduce(&own, &second, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    MPI_Finalize();
    return first != second;
}
