# I165: in a replay, a library's constructor emptied the job's log

- **Found by** independent testing of programs' files.
- **How it showed.** A shared library had a static `std::ofstream`. A loss before the first checkpoint cost the log its first steps, with code 0.
- **Cause.** The process joined in our library's constructor, which the loader runs after the others. Their calls went to the kernel.
- **Fix.** The process [joins before any constructor](../joining-before-constructors.md), on every glibc, and whether or not it is linked against MPI.
- **Wrong at first.** It joined at a constructor's first call on a file of the job's. That left old glibcs out, and caused [I200 to I207](i200-constructors-after-early-join.md).
- **Tests.** The scripts named `librarys-constructor-*`, and `constructors-before-libcs.py`, in `tests/bugs/process`.
