/* Each collective call on a file must order the ranks' accesses. Rank 1 is slow, and rank 0 must not overtake it. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 1 << 20, LAST = BYTES - 1 };
static char bulk[BYTES];
static MPI_File file;
static int rank;

static void put(char value) { MPI_File_write_at(file, LAST, &value, 1, MPI_BYTE, MPI_STATUS_IGNORE); }

/* Rank 1 has all the data. Gives the count in the status. */
static int access_together(const char *call) {
    int count = rank * BYTES;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
#define DATA bulk, count, MPI_BYTE
#define CALL(name, ...) if (!strcmp(call, #name)) MPI_File_##name(file, __VA_ARGS__)
#define FORMS(verb) \
    CALL(verb##_all, DATA, &status); \
    CALL(verb##_at_all, 0, DATA, &status); \
    CALL(verb##_ordered, DATA, &status); \
    CALL(verb##_all_begin, DATA), MPI_File_##verb##_all_end(file, bulk, &status); \
    CALL(verb##_at_all_begin, 0, DATA), MPI_File_##verb##_at_all_end(file, bulk, &status); \
    CALL(verb##_ordered_begin, DATA), MPI_File_##verb##_ordered_end(file, bulk, &status); \
    CALL(i##verb##_all, DATA, &request), MPI_Wait(&request, &status); \
    CALL(i##verb##_at_all, 0, DATA, &request), MPI_Wait(&request, &status)
    FORMS(write);
    FORMS(read);
    MPI_Get_count(&status, MPI_BYTE, &count);
    return count;
}

static void other_call(const char *call) {
    CALL(set_view, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
    CALL(set_info, MPI_INFO_NULL);
    CALL(set_atomicity, 0);
    CALL(set_size, BYTES);
    CALL(preallocate, BYTES);
    CALL(seek_shared, 0, MPI_SEEK_SET);
}

int main(int count, char **calls) {
    MPI_Init(&count, &calls);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 1; index < count; index++) {
        const char *call = calls[index];
        int reads = strstr(call, "read") != NULL, is_right = 1;
        MPI_File_open(MPI_COMM_WORLD, call, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
        if (rank == 0) put('a');
        memset(bulk, 'b', BYTES);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) usleep(30000);
        if (reads || strstr(call, "write")) {
            is_right = access_together(call) == rank * BYTES && (!reads || rank == 0 || bulk[LAST] == 'a');
        } else {
            if (rank == 1) put('b');
            other_call(call);
        }
        if (rank == 0) put('c');
        MPI_Barrier(MPI_COMM_WORLD);
        char found;
        MPI_File_read_at(file, LAST, &found, 1, MPI_BYTE, MPI_STATUS_IGNORE);
        if (rank == 1) printf("%s %s\n", call, is_right && found == 'c' ? "orders" : "is overtaken");
        MPI_File_close(&file);
    }
    return MPI_Finalize();
}
