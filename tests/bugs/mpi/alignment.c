#include "checks.h"

static void test(void) {
    MPI_Info info;
    MPI_Info_create(&info);
    for (size_t alignment = 1; alignment <= 1 << 20; alignment *= 2) {
        char text[20], *memory, *exposed;
        MPI_Win window;
        sprintf(text, "%zu", alignment);
        MPI_Info_set(info, "mpi_minimum_memory_alignment", text);
        MPI_Alloc_mem(1000, info, &memory);
        MPI_Win_allocate(1000, 1, info, MPI_COMM_WORLD, &exposed, &window);
        CHECK((size_t)memory % alignment == 0 && (size_t)exposed % alignment == 0);
        MPI_Win_free(&window);
        MPI_Free_mem(memory);
    }
}
