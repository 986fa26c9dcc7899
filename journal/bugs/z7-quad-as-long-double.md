# Z7: a `__float128` that was sent as `MPI_LONG_DOUBLE` arrived as 0

- **Found by** independent testing of the clients.
- **How it showed.** A broadcast of 3.25 gave 0, with code 0. C has no datatype for quadruple precision, so programs use the one of equal size.
- **Cause.** `mpi/src/buffer.rs` zeroed the last six bytes of each `long double` as padding. In a `__float128` they hold the sign and exponent.
- **Fix.** All 16 bytes move. Only predefined reductions and `MPI_LONG_DOUBLE_INT`, which compute with the value, still zero the padding.
- **Test.** `tests/bugs/mpi/quad-as-long-double.py`.
- **Cost.** That padding is now like a structure's: the same on a replay unless it holds what racing threads have left, which stops the job.
