# I150: a program that loads our library after libc aborted at its start

- **Found by** CI.
- **How it showed.** A Python that preloads only a PMPI tool ended with 134.
- **Cause.** The fix of I148 sought the next library's `longjmp` at load time, and libc was not among the later ones.
- **Fix.** It is sought then only if libc comes later.
- **Test.** `tests/bugs/mpi/pmpi-tools.py`.
- **Cost.** None.
