# Z8: an HDF5 read of a partly written data set zeroed values that were written

- **Found by** independent testing of the clients.
- **How it showed.** Three ranks read a data set whose last rows were unwritten into arrays with halos. 87 written values were wrong and 30 halo cells changed, with code 0. Under MPICH 4.0.2 none was.
- **Cause.** The read passes the end of the file, and got the true count. HDF5 then zeroes the rest as if the buffer were a plain array.
- **Fix.** `mpi/src/file/hdf5.rs` zeroes what is missing and reports the full count, but only for a read like HDF5's: at an explicit offset, into a datatype of bytes that is no plain array,
  in a process that contains HDF5's driver for MPI-IO. It finds the driver by the name of its source among the program's constants, which also works if HDF5 is linked statically.
- **Rejected.** A full count for every buffer with gaps. MPICH 4.0.2 gives that, but MPICH 5.0.2 gives the true count for a collective read by several ranks, and a program does not say which it was built for.
  Nor does the file tell: HDF5 has not written its signature by then.
- **Test.** `tests/bugs/mpi/hdf5-short-read.py`, which also checks that a program without HDF5 gets the true count.
- **Cost.** Such a read searches the constants, until the driver is found. A program that contains HDF5 and makes just such a read itself gets the full count too, as under MPICH 4.0.2.
