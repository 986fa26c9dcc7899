/* A library opens and closes a session before the solver starts. Later, rank 1 gives up. */
#include <mpi.h>

int main(void) {
    int me;
    MPI_Session session;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    MPI_Session_finalize(&session);
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    return me == 1 ? 3 : MPI_Finalize();
}
