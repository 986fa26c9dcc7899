# I165: in a replay, a library's constructor emptied the job's log

- **Found by** independent testing of programs' files.
- **How it showed.** A shared library had a static `std::ofstream`. A loss before the first checkpoint cost the log its first steps, with code 0.
- **Cause.** The process joined in our library's constructor, which the loader runs after the others. Their calls went to the kernel.
- **Fix.** In a program that is linked against MPI, the calls on names are redirected right after libc's own constructor. The first that names a file of the job's makes the process join (`crates/intercept/src/files/joining/constructors.rs`).
  That name may hold an unrecorded process id, so the process then waits for a checkpoint.
- **Rejected, untried.** Joining before every constructor. It would change how OpenBLAS, OpenMP and allocators start in all jobs.
- **Wrong at first.** The standard streams were noted only later, so no snapshot could be taken. And a constructor could no longer map a file for writing.
- **Tests.** `librarys-constructor-empties-log.py` and `librarys-constructor-replays.py` in `tests/bugs/process`.
- **Cost.** That checkpoint. A replay of a constructor that maps an existing file for writing stops the job, as for any early file.
- **Left.** Before glibc 2.34, libpthread takes the loader's one place for a first constructor (`librarys-constructor-on-old-glibc.py`, expected to fail).
  Nor does the fix cover Valgrind, ThreadSanitizer, a constructor's other threads, a first file in `/dev/shm`, or a program that loads MPI later.
