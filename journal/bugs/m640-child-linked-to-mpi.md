# M640: a rank's child died if it was linked against MPI

**How it showed.** A rank ran a tool that is linked against MPI and never starts it, as a parallel build's `h5dump` is. The tool ended with code 1 before its `main`: "the descriptors … were closed before MPI_Init".
So did a Python whose script only names `mpi4py`, such as the rank's own script as a worker. There was no fault. A rank that did not look at the status went on without the output, with code 0.

**Cause.** Any such process with a rank's environment joined the job as it was loaded.

**Fix.** It does so only if it has the rank's ticket, which no child has (`intercept/src/startup.rs`).

**Test.** `tests/bugs/process/child-linked-to-mpi-dies.py`. By hand: tools in Fortran and with OpenMP, and one that asks for MPI's version.

**Cost.** One system call as a program is loaded.

**The limit.** A child that does call `MPI_Init` still ends there with that message. Under MPICH it breaks the job, unless the rank takes the `PMI_*` variables from it.

**Attacked** with the program as a child of `sh`, `bash`, `timeout` and Python's `os.system`, and with a linked tool by `system()` and `fork` through lost machines. All was as under MPICH.
A wrapper that is itself linked against MPI, or a script's earlier tool that is, still needs `HOLDFAST_ATTACH=init`.
