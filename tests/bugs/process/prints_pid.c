/* Each rank prints its process id. */
#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    printf("%d\n", getpid());
    hold();
    MPI_Finalize();
}
