/* The Fortran calls that MPICH has gained since 4.0, or that 4.0.2 gets wrong. Those with buffers are generated.
 * scripts/link-bindings.py gives each NAME_f the names that compilers use. */
#include "mpich-fortran.h"

#pragma GCC visibility push(hidden)

static void count_from_one(int *indices, int count) {
    for (int at = 0; at < count; at++) indices[at] += indices[at] >= 0;
}

void abi_get_info_f(int *info, int *ierror) {
    *info = MPI_INFO_NULL;
    report(ierror, MPI_SUCCESS);
}

void abi_get_version_f(int *major, int *minor, int *ierror) {
    *major = *minor = -1;
    report(ierror, MPI_SUCCESS);
}

void info_create_env_f(int *info, int *ierror) { report(ierror, MPI_Info_create_env(0, 0, info)); }

void buffer_flush_f(int *ierror) { report(ierror, MPI_Buffer_flush()); }

void request_get_status_all_f(int *count, int *requests, int *flag, void *statuses, int *ierror) {
    report(ierror, MPI_Request_get_status_all(*count, requests, flag, wanted(statuses)));
}

/* In 4.0.2, `use mpi_f08` counts these from 0, and `use mpi` adds 1 to MPI_UNDEFINED. */
#define ANY(name, call)                                                                          \
    void name##_f(int *count, int *requests, int *index, int *flag, void *status, int *ierror) { \
        report(ierror, call(*count, requests, index, flag, wanted(status)));                     \
        count_from_one(index, 1);                                                                \
    }

#define SOME(name, call)                                                                              \
    void name##_f(int *count, int *requests, int *ended, int *indices, void *statuses, int *ierror) { \
        int found = 0;                                                                                \
        report(ierror, call(*count, requests, &found, indices, wanted(statuses)));                    \
        count_from_one(indices, *ended = found);                                                      \
    }

ANY(request_get_status_any, MPI_Request_get_status_any)
ANY(testany, MPI_Testany)
SOME(request_get_status_some, MPI_Request_get_status_some)
SOME(testsome, MPI_Testsome)
SOME(waitsome, MPI_Waitsome)

void waitany_f(int *count, int *requests, int *index, void *status, int *ierror) {
    report(ierror, MPI_Waitany(*count, requests, index, wanted(status)));
    count_from_one(index, 1);
}

void alloc_mem_cptr_f(MPI_Aint *size, int *info, void *base, int *ierror) { report(ierror, MPI_Alloc_mem(*size, *info, base)); }

#define STATUS_FIELD(field)                                                                                             \
    void status_get_##field##_f(MPI_Status *it, int *to, int *ierror) { report(ierror, MPI_Status_get_##field(it, to)); } \
    void status_set_##field##_f(MPI_Status *it, int *to, int *ierror) { report(ierror, MPI_Status_set_##field(it, *to)); }

STATUS_FIELD(error)
STATUS_FIELD(source)
STATUS_FIELD(tag)
