/* Maps 16 MiB of a file of one byte, private and writable. Counts its further pages that have memory, before and after hold(). */
#include <sys/mman.h>
#include "steps.h"

enum { PAGES = 4096 };

int main(int argc, char **argv) {
    static unsigned char present[PAGES];
    MPI_Init(&argc, &argv);
    FILE *file = tmpfile();
    if (fputc(7, file) < 0 || fflush(file)) return 9;
    char *pages = mmap(NULL, PAGES * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fileno(file), 0);
    for (int round = 0; round < 2; round++) {
        int filled = 0;
        if (round) hold();
        if (mincore(pages, PAGES * 4096, present)) return 9;
        for (int page = 1; page < PAGES; page++) filled += present[page] & 1;
        printf("%d\n", filled);
    }
    MPI_Finalize();
}
