# B5: `MPI_Cart_sub` with no dimension left gave `MPI_COMM_NULL`

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** All ranks but the first got no communicator.
- **Cause.** We had copied MPICH 4.0.
- **Fix.** Every rank gets its own, in every interface, as the standard says and as MPICH 5.0 and Open MPI do. A binary does not say which MPICH it was built for.
- **Test.** `tests/bugs/mpi/cart-sub.py`.
- **Cost.** A program that counts on the null handle of MPICH 4 sees a communicator.
