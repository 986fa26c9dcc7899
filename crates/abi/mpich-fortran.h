/* What our own Fortran calls for MPICH's interface share: those of mpich-fortran.c and of scripts/f08-buffer-calls.py. */
#include <stddef.h>
#include <stdint.h>

#include "build/newer.h"

extern int MPIR_F08_MPI_BOTTOM, MPIR_F08_MPI_IN_PLACE;

enum { RANK_MAX = 15 };

/* What gfortran passes for `TYPE(*), DIMENSION(..)`. MPICH's interfaces are not BIND(C). */
typedef struct {
    void *first;
    ptrdiff_t offset, element_bytes;
    int version;
    signed char rank, type;
    short attribute;
    ptrdiff_t span;
    struct { ptrdiff_t stride, lower, upper; } dimensions[];
} Descriptor;

/* As in crates/mpi/src/datatype/section.rs. */
typedef struct {
    void *first;
    ptrdiff_t run, rank;
    struct { ptrdiff_t extent, stride; } dimensions[RANK_MAX];
} Section;
#define SECTION_TAG ((uintptr_t)0x5ec7 << 48)

/* `use mpi_f08` may leave ierror out. */
static inline void report(int *ierror, int code) {
    if (ierror) *ierror = code;
}

static inline MPI_Status *wanted(void *status) {
    int is_ignored = status == MPI_F_STATUS_IGNORE || status == MPI_F_STATUSES_IGNORE || status == MPI_F08_STATUS_IGNORE ||
                     status == MPI_F08_STATUSES_IGNORE;
    return is_ignored ? MPI_STATUS_IGNORE : status;
}

/* What the library is given for a buffer. If that is not contiguous, `section` describes it until the call returns. */
__attribute__((unused, noinline)) static void *buffer(const Descriptor *array, Section *section) {
    if (array->first == &MPIR_F08_MPI_BOTTOM) return MPI_BOTTOM;
    if (array->first == &MPIR_F08_MPI_IN_PLACE) return MPI_IN_PLACE;
    if (array->rank == 0 || array->element_bytes == 0) return array->first;
    /* The span is that of the structure, for a component of an array of them. The compiler may leave it zero otherwise. */
    ptrdiff_t span = array->span ? array->span : array->element_bytes, run = array->element_bytes, rank = 0;
    for (int at = 0; at < array->rank; at++) {
        ptrdiff_t extent = array->dimensions[at].upper - array->dimensions[at].lower + 1;
        ptrdiff_t stride = array->dimensions[at].stride * span;
        /* It is empty, or of assumed size. */
        if (extent <= 0) return array->first;
        if (extent == 1) continue;
        if (rank == 0 && stride == run) {
            run *= extent;
            continue;
        }
        if (rank == 0) *section = (Section){.first = array->first, .run = run};
        section->dimensions[rank].extent = extent;
        section->dimensions[rank].stride = stride;
        section->rank = ++rank;
    }
    return rank ? (void *)((uintptr_t)section | SECTION_TAG) : array->first;
}

/* A data representation's name as a C string, in `text`, which holds zeros. */
static inline char *representation(const char *name, size_t length, char text[MPI_MAX_DATAREP_STRING + 1]) {
    while (length && *name == ' ') name++, length--;
    while (length && name[length - 1] == ' ') length--;
    for (size_t at = 0; at < length && at < MPI_MAX_DATAREP_STRING; at++) text[at] = name[at];
    return text;
}
