# M340: a child cannot write a file that its rank has open for update

**How it shows.** A rank opens a file with `r+`, and is not at its end. A child that writes through that descriptor gets `EBADF`, so a program that ignores the child's status ends with code 0 and without the data.
A child's reads do not move the rank's position either. Programs that join as they are loaded met this already. Since the third fix of [M132](m132-early-store-updated-twice.md), so does one that has opened the file before joining,
as when a worker of `multiprocessing` writes through its parent's SQLite connection.

**Cause.** A child gets either its machine's file to read or a pipe to write ([M53](m53-child-and-open-files.md)), and a fork does not show which it needs (`with_input` in `intercept/src/files/children/inheritance.rs`).

**Open.** `tests/bugs/process/child-cannot-write-early-file.py`. No fix has been built. These were weighed:

- Giving the child its machine's file for both. A child that runs again is watched as it opens files, so it would repeat these writes unseen; and the next child would write at the same position.
- Giving the file back to the machine when a child starts, or undoing that fix. Any log or database that is open beside a child would be unprotected again. Before the fix, one kill doubled a log's lines, and cut a renamed file short, with code 0.
