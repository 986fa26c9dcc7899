# The binaries that people have

**The problem.** Of seventeen packaged codes, two were refused for Open MPI's Fortran, and four lost their jobs because an `RPATH` loaded
conda-forge's MPICH beside ours. Its UCX calibrates the cycle counter in a constructor, and so reads the clock another number of times in each run. Names
that we lacked bound to that uninitialised MPICH, or kept the program from loading, since ranks run with `LD_BIND_NOW`.

## Keeping the other MPI out

The loader does not search for a soname that it has. So the installation has a library for each of twelve sonames, and ours is loaded first.

| Option | Verdict |
| --- | --- |
| `LD_AUDIT`, which can rename any search | Not built. Before glibc 2.35 an auditor slows every call through the PLT, and it is a second namespace for checkpoints. |
| Preload all twelve | Not built. The two Fortrans have the same names, and every shell would load libgfortran. |
| Preload an empty `libmpi.so.12` | Built, and dropped. MPICH 5's `libmpifort` then fails to relocate, for want of a private symbol, before any code of ours has run. |
| Start again, with ours preloaded for those that were found | Chosen. `libholdfast_first.so` is linked with `-z initfirst`, so this happens before any other constructor. |

That costs such a program a second loading. Before glibc 2.34, libpthread claims the first place, and the other MPI's constructors run once in the process that is
then replaced. A `dlopen` cannot start again. It reads the `DT_NEEDED` of what it is about to load, recursively, and opens ours first. The Fortran bindings are opened
with `RTLD_GLOBAL`, since `MPI_IN_PLACE` is a common block of which a plug-in has a copy too.

The same failure to relocate came back with ParallelIO: a program with a `RUNPATH` finds our `libmpi`, and its library's `RPATH` the other bindings. So ours also define the private
names that the bindings of MPICH 4.3 and 5.0 and Open MPI 4.1 and 5.0 import. Another version's may still fail there, by name. An `IFUNC` resolver runs early enough for all, but without libc.

## Fortran

The program's own bindings would be the thinnest way, but both MPIs' need UCX, and Open MPI's read the insides of its handles.

**Open MPI's** come from the generator that its C has. A value is read as C would pass it, and then converted as C's is. An earlier guess, that
`use mpi_f08` would be a second set of bindings, was wrong: it passes the same bytes, and may leave `ierror` out. `scripts/link-bindings.py` adds the names.

**MPICH's** stay Debian's of 4.0.2, behind a `libmpifort.so.12` with what has been added or renamed since. That they differ only by additions was
another wrong guess. In 4.0.2, `use mpi_f08` counts the indices of `MPI_Waitany` and its three kin from 0, so a program from a newer MPICH silently took the
wrong request. Ours replace those four, also for our `mpifort`. A program from Debian's MPICH gets what it gets there.
The calls with a buffer are [ours too](bugs/b1-f08-sections.md), for every program.

**How it was checked.** `tests/bugs/mpi/bindings.F90` passes with `use mpi` and `use mpi_f08`, built by conda-forge's MPICH 4.3.2 and 5.0.1 and Open MPI 5.0.11,
both on those and here.

MPICH's own Fortran tests, those that compile from one file, were built by those compilers too. For Open MPI, 64 of 66 in `f77` and 76 of 77 in `f08` passed here; for MPICH 5.0.1, 77 of 79 in `f08`.
One in each expects `MPI_Get_version` to agree with its header, and we say 4.0. The other two showed that `MPI_Type_hindexed`'s displacements, which lack a `const`,
were taken for results, and that 4.0.2's `MPI_Info_create_env` takes C's arguments. Both are mended.
