# M340: a child cannot write a file that its rank has open for update

**How it shows.** A rank opens a file with `r+`, and is not at its end. A child that writes through that descriptor gets `EBADF`, so a program that ignores the child's status ends with code 0 and without the data.
A child's reads do not move the rank's position either. Programs that join as they are loaded met this already. Since the third fix of [M132](m132-early-store-updated-twice.md), so does one that has opened the file before joining,
as when a worker of `multiprocessing` writes through its parent's SQLite connection.

**Cause.** A child gets either its machine's file to read or a pipe to write ([M53](m53-child-and-open-files.md)), and a fork does not show which it needs (`with_input` in `intercept/src/files/children/inheritance.rs`).

**Fix** (`children/updates.rs`). The child gets its machine's file for reading and writing, as if it had opened that itself. As the rank collects it, it takes over the child's position, which the transcript has, and doubts its caches.
A child that runs again gets the file only if that is unchanged since its first start, and else a decoy, which now shows writes too.
If the file has no name, or the machine's is not the launcher's or cannot be written, the child gets a copy, and a write to that stops the job. So does a write while both the child and the rank, or two children, have moved the position.
That is told by the file's size and time, so the start waits until the clock has passed that time. No test can force two writes into one tick; a file system with coarser times than the kernel's can still hide one.

**Tests.** `tests/bugs/process/child-cannot-write-early-file.py` and `child-updates-open-file.py`.

**Cost.** For each such file the rank keeps a descriptor, and any copy, until it collects the child. Its next read then asks the launcher. The limits of [M12](m12-children.md) hold for these writes.
A child that only reads stops the job if the rank moves the position and writes meanwhile.

**Second fix** (`children/unwatched.rs`). A child that starts while `SIGCHLD` is handled or ignored got none of this, and no decoy, since nothing would close them and they bar checkpoints. Now it gets the same as any other.
If the program collects it outside a handler, its write works. Else they are closed once it is gone, which the rank checks before each request and snapshot, and at the exit.
No replay repeats that point, so the rank cannot take over the position. A used decoy, a written copy, or a moved position in a changed file stops the job when the rank next collects a child, or exits.
The tests are `unwatched-child-cannot-write.sh` and `unwatched-child-uses-open-file.py`. The cost is that such a child that only reads stops the job if the file is written before it is gone.
Its `pwrite` arrives as if it had opened the file itself, and the rank's caches are not doubted for it.

**Third fix** (`children/refusals.rs`). In the two cases below the kernel refuses the call, and only the child was told. Now the library in the child marks that descriptor, and the job stops when the child is collected, or at the exit.
That holds for writes, and for `pread`, `ftruncate` and `SEEK_SET` on a pipe. The tests are `child-cannot-pwrite-at-end.py` and `childs-refused-write-goes-unnoticed.py`.
The cost is that a child which tries such a call and then does without it stops the job too.

**Open.** Those calls still fail, and go unnoticed in a child without the library (`bare-childs-write-is-refused.py`). Only a seccomp filter on every child would show them, and each `pwrite` and `lseek` would then wait for the monitor,
which ends with the rank. A relative seek is not told from a probe. A file that takes the calls was tried for each case.

- The rank is at the file's end, so that the child has a pipe, and it uses `pwrite`. With the machine's file in place of the pipe that worked, but two programs that work were stopped:
  two children that write one `w+` log, and a child whose stdout is a `TemporaryFile`. Both are far more common, and a fork does not show which it is.
- The machine's file has over 16 MiB, and is not the launcher's or cannot be written. With no limit on the copy the write stopped the job, but four forked children that never used a file of 200 MiB held 800 MiB,
  so a pool beside a large data set would exhaust the memory. A decoy costs none, but would stop the children that only read, which work.

A process that outlives the child that has started it is not watched.

**Rejected.** Giving the file back to the machine when a child starts, or undoing the fix of M132. Any log or database that is open beside a child would be unprotected again.

**Attacked** with children that append, seek and map. A write through a mapping of a copy was lost unnoticed ([M372](m372-mapped-write-to-a-copy.md), fixed).
A child that had a pipe, since its rank was at the file's end, could not seek, and wrote in the wrong place with code 0; the third fix covers that.
The third fix was attacked by 39 command lines of shells, archivers, compilers, Perl, Python and Fortran, with stdin and stdout in four modes. Only `zip` stopped the job ([M530](m530-childs-probe-stops-job.md), fixed).

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here. Since the second fix of [V40](v40-child-cannot-read-appended-file.md), calls by position work at the end of a file that has a name.

**What is open** shows in `tests/bugs/process/child-cannot-read-temporary-file.py`, expected to fail.
