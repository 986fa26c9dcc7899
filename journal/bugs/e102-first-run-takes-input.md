# E102: a program's first run took its input

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** A script's Python read stdin before it was known to use MPI. Its second run found none, and the code was 0.
- **Cause.** Only the first run's calls on names were followed.
- **Fix.** The stand-in takes files back to their first positions. A Python keeps what it reads of inherited pipes, and the rank reads that first. Beyond 16 MiB the program is refused.
- **Test.** `tests/bugs/process/first-run-takes-input.py`.
- **Cost.** Two system calls for each `read` of a script's Python that has a pipe, and up to 16 MiB for each pipe.
- **Still open.** A late program that is no Python, or a child of one, loses what it has read of a pipe (from reading the code).
