# C30: a job's file that is named through a link in `/opt` is read stale

**Found by** independent testing of the clients.

**How it shows.** The job's directory is also reached by a link such as `/opt/run`, which is then its `PWD`. One rank writes and flushes a file, and after a barrier another reads `$PWD/state`. It gets old contents, 199 or 200 times of 200, with code 0, no warning and no fault. MPICH gets none.

**Cause.** `Places::of` in `crates/intercept/src/files/places.rs` goes by a path's text alone. So the file counts as installed, and is read on the machine, without waiting for the launcher to make the writes.

**Fix, in part.** If the launcher's `PWD` leads to its directory through a link, ranks get both paths. A name below that `PWD` which would pass for an installed file's is taken for the job's.
That still goes by text alone, so it is the same on every machine. Such files are now read through the launcher, like the job's others, and can be written.

**What is left.** Any other link from an installed folder to a job's file is still read on the machine. Two ways were weighed, and neither was built:

- To resolve each installed path gives an answer that differs between machines, and so needs a record for each. Threads make such calls outside the recorded order.
- To stop the job at such a path would stop those that read a constant input by it, and are right today.

**Test.** `tests/bugs/mpi/directory-through-opt.py` for the fix, and `other-link-in-opt.py` beside it for the rest.

Open for other links.
