# A301: threads that read through a link in /opt do not outlast a loss

- **Found by** independent testing of the fix of [C30](c30-directory-through-opt.md), which caused it.
- **How it shows.** The threads of an OpenMP loop each open and read a constant input in the job's directory, by way of a link in `/opt`. After one loss the job stops as not deterministic (3 of 3 runs; 0 of 3 before that fix).
- **Cause.** The file is now the job's, so the limits of [M9](m9-threads-and-files.md) apply. By its real path, the same program stopped before too.
- **Why the fix of C30 stays.** Without it a job reads old contents and ends with code 0. This one stops, and only after a loss. Naming the link in `HOLDFAST_LOCAL_PATHS` avoids it.
- **Test.** `tests/bugs/mpi/threads-read-through-opt.py`.

Open.
