# Every collective call on a file orders the ranks' accesses (W1)

**Problem.** With no fault and code 0, parallel HDF5 1.14 left holes in 39 of 40 chunked datasets, and an ocean model's restart file was corrupt.
HDF5 fills a new dataset by `MPI_File_write_at_all` between two calls of `MPI_File_set_view`, and ranks then write their data independently.
We had a barrier only before a collective access, so a slow rank's fill landed on a fast rank's data. The standard allows that. ROMIO never does it, and programs are written for ROMIO.

**Rule.** A collective access lies between two barriers, in all of its forms. Every other collective call on a file is a barrier.

| Option | Verdict |
| --- | --- |
| A barrier in `MPI_File_set_view` alone | Mends HDF5's sequence, and leaves 17 of the 18 calls that the test shows to be overtaken |
| A barrier after writes only | A fast rank's next write still changes what a slow rank's collective read gets |
| Non-blocking collectives stay independent | ROMIO's complete only when all ranks have taken part. Ours are now tasks: a barrier, the access, a barrier |
| A barrier in `MPI_File_sync` | Left out. ROMIO's usual driver has none, so a program that syncs on one rank works there, and would hang here |

**Wrong guess,** twice: that what the standard promises is enough. [M10](bugs/m10-mpi-io-order.md) was the first time.

**Cost.** One more barrier for each collective access, and one for each view. Neither waits for the launcher, unless the rank has writes that it has not confirmed.

**Test.** `tests/bugs/mpi/collective-order.py` has a slow rank in each of 22 calls. Before the fix, 18 let the fast one overtake it.

**The libraries' own suites,** on four ranks of a local pool and a heavily loaded host, with conda-forge's builds and its MPICH 4.3.2 as the oracle. One run each.

| Suite | Pass on MPICH | Pass here | |
| --- | --- | --- | --- |
| PnetCDF 1.14.1, `testcases` and `nonblocking` | 56 | 56 | Every file equals MPICH's |
| netCDF 4.10.0, the parallel tests of `nc_test4` | 9 of 10 | 9 | `tst_parallel5` fails on MPICH as we built it |
| HDF5 1.14.6, `testphdf5` and ten others of `testpar` | 11 | 10 | `t_cache_image` had not ended after 900 s, against 67. It was making progress, in small reads of one rank |

Many small accesses are slow: `testphdf5` took 48 s against 9, `t_filters_parallel` 211 against 18, and `t_pmulti_dset` 418 against 13.

**Attacked** by somebody else, on four ranks, undisturbed and with a rank killed after a checkpoint. Chunked and compressed h5py (80 datasets) and netCDF4 (41 variables) gave MPICH's data.
Veros 1.7's restart file had the same data in both runs, and no holes; it differs from MPICH's by rounding, mostly under 1e-11 of a field's range.
Split and non-blocking collectives were right too, also on two files at once, awaited in opposite orders, and with a type that was freed meanwhile.
