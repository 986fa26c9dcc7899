# I6: a move lost the base of `gs`

- **Found by** independent testing of replay and process images.
- **How it showed.** A program that reached a table through `gs` gave a wrong sum after a drain.
- **Cause.** No signal frame has that base, and nothing else saved it.
- **Fix.** Each thread saves and restores its own.
- **Test.** `crates/image/tests/programs/process.c`.
- **Cost.** One system call for each thread and snapshot.
