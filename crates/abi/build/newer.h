/* What the library has beyond MPICH 4.0's header. */
#include <mpi.h>

#define MPI_BUFFER_AUTOMATIC ((void *)-2)

int MPI_Buffer_flush(void);
int MPI_Request_get_status_all(int count, const MPI_Request requests[], int *flag, MPI_Status statuses[]);
int MPI_Request_get_status_any(int count, const MPI_Request requests[], int *indx, int *flag, MPI_Status *status);
int MPI_Request_get_status_some(int incount, const MPI_Request requests[], int *outcount, int array_of_indices[], MPI_Status statuses[]);
int MPI_Status_get_error(const MPI_Status *status, int *errorcode);
int MPI_Status_get_source(const MPI_Status *status, int *source);
int MPI_Status_get_tag(const MPI_Status *status, int *tag);
int MPI_Status_set_error(MPI_Status *status, int errorcode);
int MPI_Status_set_source(MPI_Status *status, int source);
int MPI_Status_set_tag(MPI_Status *status, int tag);
