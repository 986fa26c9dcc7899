/* Has a command give its open file a second name, removes the first, and writes there before and after hold(). */
#include <fcntl.h>
#include <stdlib.h>

#include "steps.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file = open("draft", O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (system("ln draft final") || unlink("draft") || write(file, "one\n", 4) != 4) return 9;
    hold();
    if (write(file, "two\n", 4) != 4 || close(file)) return 9;
    MPI_Finalize();
}
