# I72: a reader of a file in `/dev/shm` missed its neighbour's stores

- **Found by** independent testing of the fix of I4.
- **How it showed.** One rank mapped the file to write, and another mapped it to read. That one never saw a store, and the code was 0.
- **Cause.** Only a writable mapping became the kernel's. The reader had a copy from the launcher, and stores change none of a file's times there.
- **Fix.** A rank tells the launcher of such a mapping, and of `shm_open` for update. While the kernel refuses a lease on that file, each view says so, and no cache of it holds
  (`files/src/service/open_files/stores.rs`). A reader then maps the machine's file, also in place of a copy that it has already.
  If its machine lacks the name, it copies the file after each message; or, if the stores go to another file than the launcher's, the job stops and names it.
- **Tried in vain.** Noting every opening in `/dev/shm` as shared: the reader never opens the machine's file.
- **Rejected, untried.** The lease alone, since the launcher itself keeps closed files open until it has synced them.
- **Test.** `tests/bugs/process/reader-of-shm-file-stays-stale.py`, in nine arrangements.
- **Cost.** Such a reader is not saved until it unmaps the file. A mapping that is made after the writer's has gone is still a copy, and is saved.
