// Uses each kind of argument whose value or layout differs between MPI's binary interfaces. Any MPI must pass it.

#include <assert.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static int rank, size, deleted, handled;

static void add(void *in, void *inout, int *count, MPI_Datatype *type) {
    assert(*type == MPI_INT);
    for (int at = 0; at < *count; at++) ((int *)inout)[at] += ((int *)in)[at];
}

static int forget(MPI_Comm comm, int key, void *value, void *state) {
    deleted += comm == *(MPI_Comm *)state;
    return MPI_SUCCESS;
}

static void handle(MPI_Comm *comm, int *code, ...) {
    int class;
    MPI_Error_class(*code, &class);
    handled += *comm == MPI_COMM_WORLD && class == MPI_ERR_TRUNCATE;
}

static void messages(void) {
    int next = (rank + 1) % size, got[2], count, index, length;
    MPI_Request requests[3] = {MPI_REQUEST_NULL};
    MPI_Status statuses[3];
    MPI_Irecv(got, 2, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &requests[1]);
    MPI_Irecv(got, 2, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Send(&rank, 1, MPI_INT, next, 7, MPI_COMM_WORLD);
    MPI_Waitall(3, requests, statuses);
    MPI_Get_count(&statuses[1], MPI_INT, &count);
    assert(count == 1 && statuses[1].MPI_SOURCE == got[0] && statuses[1].MPI_TAG == 7 && requests[1] == MPI_REQUEST_NULL);
    MPI_Recv(got, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, statuses);
    assert(statuses[0].MPI_SOURCE == MPI_PROC_NULL && statuses[0].MPI_TAG == MPI_ANY_TAG);
    MPI_Waitany(3, requests, &index, MPI_STATUS_IGNORE);
    assert(index == MPI_UNDEFINED);
    MPI_Barrier(MPI_COMM_WORLD);

    MPI_Errhandler handler;
    MPI_Message message;
    char text[MPI_MAX_ERROR_STRING];
    MPI_Comm_create_errhandler(handle, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Send(got, 2, MPI_INT, next, 8, MPI_COMM_WORLD);
    MPI_Send(got, 1, MPI_INT, next, 9, MPI_COMM_WORLD);
    MPI_Error_string(MPI_Recv(got, 1, MPI_INT, MPI_ANY_SOURCE, 8, MPI_COMM_WORLD, statuses), text, &length);
    assert(handled == 1 && length == strlen(text) && length > 0);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
    MPI_Mprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &message, statuses);
    MPI_Mrecv(got, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
    assert(message == MPI_MESSAGE_NULL);
}

static void collectives(void) {
    int sum = 1, ones[size], places[size], sent[size], got[size];
    MPI_Datatype types[size];
    MPI_Op op;
    MPI_Op_create(add, 1, &op);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, op, MPI_COMM_WORLD);
    MPI_Op_free(&op);
    assert(sum == size && op == MPI_OP_NULL);
    for (int at = 0; at < size; at++) ones[at] = 1, places[at] = at * sizeof(int), sent[at] = rank, types[at] = MPI_INT;
    MPI_Alltoallw(sent, ones, places, types, got, ones, places, types, MPI_COMM_WORLD);
    assert(got[size - 1] == size - 1);

    MPI_Comm line, ring;
    int left, right, kind, weighted, next = (rank + 1) % size, last = (rank + size - 1) % size;
    MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){0}, 0, &line);
    MPI_Cart_shift(line, 0, 1, &left, &right);
    MPI_Topo_test(line, &kind);
    assert(kind == MPI_CART && left == (rank ? rank - 1 : MPI_PROC_NULL));
    int *volatile unweighted = MPI_UNWEIGHTED;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &last, unweighted, 1, &next, unweighted, MPI_INFO_NULL, 0, &ring);
    MPI_Dist_graph_neighbors_count(ring, &left, &right, &weighted);
    MPI_Neighbor_alltoallw(&rank, ones, (MPI_Aint[]){0}, types, got, ones, (MPI_Aint[]){0}, types, ring);
    assert(!weighted && got[0] == last);
}

static void objects(void) {
    int integers[9], counts[3], combiner, key, found, likeness, *bound;
    MPI_Aint addresses[2];
    MPI_Datatype pair, block, parts[2];
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_INT, MPI_DOUBLE}, &pair);
    MPI_Type_commit(&pair);
    MPI_Type_get_envelope(pair, &counts[0], &counts[1], &counts[2], &combiner);
    MPI_Type_get_contents(pair, 3, 2, 2, integers, addresses, parts);
    assert(combiner == MPI_COMBINER_STRUCT && parts[0] == MPI_INT && parts[1] == MPI_DOUBLE);
    MPI_Type_create_subarray(1, (int[]){4}, (int[]){2}, (int[]){1}, MPI_ORDER_FORTRAN, MPI_CHAR, &block);
    MPI_Type_get_contents(block, 5, 0, 1, integers, addresses, parts);
    assert(integers[4] == MPI_ORDER_FORTRAN);
    int cyclic = MPI_DISTRIBUTE_CYCLIC, usual = MPI_DISTRIBUTE_DFLT_DARG;
    MPI_Type_create_darray(1, 0, 1, (int[]){4}, &cyclic, &usual, (int[]){1}, MPI_ORDER_C, MPI_CHAR, &block);
    MPI_Type_get_contents(block, 8, 0, 1, integers, addresses, parts);
    assert(integers[4] == cyclic && integers[5] == usual && integers[7] == MPI_ORDER_C);

    MPI_Comm copy, second;
    void *value;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, forget, &key, &second);
    MPI_Comm_set_attr(copy, key, &rank);
    MPI_Comm_dup(copy, &second);
    MPI_Comm_get_attr(second, key, &value, &found);
    MPI_Comm_compare(copy, second, &likeness);
    assert(found && value == &rank && likeness == MPI_CONGRUENT);
    MPI_Comm freed = second;
    MPI_Comm_free(&freed);
    MPI_Comm_free_keyval(&key);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &bound, &found);
    assert(deleted == 1 && freed == MPI_COMM_NULL && key == MPI_KEYVAL_INVALID && found && *bound >= 32767);
#if MPI_ABI_VERSION
    assert(MPI_Comm_fromint(MPI_Comm_toint(copy)) == copy && MPI_Type_toint(MPI_INT) == 0x209);
#else
    assert(MPI_Comm_f2c(MPI_Comm_c2f(copy)) == copy && MPI_Type_f2c(MPI_Type_c2f(MPI_INT)) == MPI_INT);
#endif
}

static void windows(void) {
    int *exposed, *flavor, found, next = (rank + 1) % size, old;
    MPI_Win window;
    MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &exposed, &window);
    MPI_Win_get_attr(window, MPI_WIN_CREATE_FLAVOR, &flavor, &found);
    MPI_Win_fence(MPI_MODE_NOPRECEDE, window);
    MPI_Put(&rank, 1, MPI_INT, next, 0, 1, MPI_INT, window);
    MPI_Put(&rank, 1, MPI_INT, MPI_PROC_NULL, 0, 1, MPI_INT, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, window);
    MPI_Fetch_and_op(&size, &old, MPI_INT, next, 0, MPI_REPLACE, window);
    MPI_Win_unlock(next, window);
    assert(found && *flavor == MPI_WIN_FLAVOR_ALLOCATE && old == rank);
    MPI_Win_free(&window);
    assert(window == MPI_WIN_NULL);
}

int main(int argc, char **argv) {
    int provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    assert(provided >= MPI_THREAD_FUNNELED);
    messages();
    collectives();
    objects();
    windows();
    if (rank == 0) printf("%d ranks converted\n", size);
    MPI_Finalize();
    return 0;
}
