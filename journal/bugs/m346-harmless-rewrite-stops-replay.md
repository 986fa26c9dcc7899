# M346: a harmless early change stops a replay from the start

**How it shows.** A rank joins late, cannot be saved, and is lost. Its replay stops the job with code 1 at a status file that a command empties or that lies outside the job's directory, at a file that a slower rank has replaced,
or as `shelve` opens a Berkeley DB file that has changed. Such jobs were right before the fixes of [R41](r41-calls-that-bypass-the-launcher.md) and [M132](m132-early-store-updated-twice.md).

**Cause.** What is done before joining is not recorded, so a replay may not discard or update a file that the job has written since (`intercept/src/files/early/changes.rs` and `writes.rs`).
Whether the program will write that file again is not known then.

**Fix.** What would empty, replace or overwrite such a file now [gets a copy](r41-calls-that-bypass-the-launcher.md), so the file stays as the job has left it, whether or not it is written again.

**Test.** `tests/bugs/process/harmless-rewrite-stops-replay.py`.

**Open.** Removing, renaming or updating it still stops the job (`harmless-removal-stops-replay.sh`), also at a second replay if the first has made the file, as a linker does. To pass over a removal, every listing would have to leave the name out,
and an update would read the newer bytes. Without the refusal, the same calls lose a result with code 0 (`replay-discards-results.py`), which is worse.

**Attacked.** Since that fix a replay also stops if a command reads the job's results (`grep -r`), reads what it has made through a hard link or by a program that is static or run by `env -i`,
or changes an SQLite database outside the job's directory. Nothing tells those from reading a newer restart file or counting twice, which gave wrong answers with code 0.
