# M340: a child cannot write a file that its rank has open for update

**How it shows.** A rank opens a file with `r+`, and is not at its end. A child that writes through that descriptor gets `EBADF`, so a program that ignores the child's status ends with code 0 and without the data.
A child's reads do not move the rank's position either. Programs that join as they are loaded met this already. Since the third fix of [M132](m132-early-store-updated-twice.md), so does one that has opened the file before joining,
as when a worker of `multiprocessing` writes through its parent's SQLite connection.

**Cause.** A child gets either its machine's file to read or a pipe to write ([M53](m53-child-and-open-files.md)), and a fork does not show which it needs (`with_input` in `intercept/src/files/children/inheritance.rs`).

**Fix** (`children/updates.rs`). The child gets its machine's file for reading and writing, as if it had opened that itself. As the rank collects it, it takes over the child's position, which the transcript has, and doubts its caches.
A child that runs again gets the file only if that is unchanged since its first start, and else a decoy, which now shows writes too.
If the file has no name, or the machine's is not the launcher's or cannot be written, the child gets a copy, and a write to that stops the job. So does a write while both the child and the rank, or two children, have moved the position.
That is told by the file's size and time, so a write in the same clock tick as the last before the child's start is missed.

**Tests.** `tests/bugs/process/child-cannot-write-early-file.py` and `child-updates-open-file.py`.

**Cost.** For each such file the rank keeps a descriptor, and any copy, until it collects the child. Its next read then asks the launcher. The limits of [M12](m12-children.md) hold for these writes.
A child that only reads stops the job if the rank moves the position and writes meanwhile.

**Open.** The write still fails, and only the child is told, in three cases.

- `SIGCHLD` is handled or ignored (`unwatched-child-cannot-write.sh`). No point that a replay repeats could take over the position, so the rank would write over the child's bytes; and nothing would close a copy, which bars checkpoints.
- The machine's file is too large to copy at each start, and is not the launcher's or cannot be written.
- The rank is at the file's end, so that the child has a pipe, and it uses `pwrite`.

**Rejected.** Giving the file back to the machine when a child starts, or undoing the fix of M132. Any log or database that is open beside a child would be unprotected again.
