# C30: a job's file that is named through a link in `/opt` is read stale

**Found by** independent testing of the clients.

**How it shows.** The job's directory is also reached by a link such as `/opt/run`, which is then its `PWD`. One rank writes and flushes a file, and after a barrier another reads `$PWD/state`. It gets old contents, 199 or 200 times of 200, with code 0, no warning and no fault. MPICH gets none.

**Cause.** `Places::of` in `crates/intercept/src/files/places.rs` goes by a path's text alone. So the file counts as installed, and is read on the machine, without waiting for the launcher to make the writes.

**Fix, in part.** If the launcher's `PWD` leads to its directory through a link, ranks get both paths. A name below that `PWD` which would pass for an installed file's is taken for the job's.
That still goes by text alone, so it is the same on every machine. Such files are now read through the launcher, like the job's others, and can be written.

**Fix for other links.** A path in an installed folder is walked on the rank's machine, link by link (`into_directory` in `intercept/src/files/links.rs`). If it comes to the job's directory, the rest is the launcher's. The machine need not have that directory.
This was first rejected because the answer could differ between machines. But links are installed files, which machines have alike, and each that is followed is noted as one. So a replay passes over a machine where it differs.
The guard of a child's second run follows such links too: before, a child that appended through one did so twice after a loss, with code 0. Stopping the job at such a path was rejected, since it would stop those that read a constant input by it.

**Cost.** A `readlink` for each part of such a path, two or three times a call. On a loaded host, in one run of 20,000 calls each, a `stat` four to seven folders deep in `/usr` took 13 to 18 µs of CPU instead of 6, and an open with a read 13 to 20 instead of 8. Through a link into the job's directory they take over 100 µs, as for any file of the job's, and [threads' reads must replay](a301-threads-read-through-opt.md). Python's folders and those of `HOLDFAST_LOCAL_PATHS` are not walked.

**What is left.** A link to a folder that the job writes outside its directory, a temporary one or one of `--allow-write`, is still read on the machine. Such links often lead to each machine's own software or data, which the launcher may lack.

**Test.** `tests/bugs/mpi/directory-through-opt.py` and `other-link-in-opt.py`, and `tests/bugs/process/child-appends-through-opt.py`.

Open for links that lead elsewhere. `tests/bugs/mpi/allowed-folder-through-opt.py` shows it for a folder of `--allow-write`, and is expected to fail.
