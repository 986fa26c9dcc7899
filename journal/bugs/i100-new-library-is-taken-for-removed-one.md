# I100: a new library was taken for a removed one

- **Found by** independent testing of clients and connectors.
- **How it showed.** A rank compiled kernels, loaded each and removed its file. Later kernels were earlier ones again: 426 for 465, with code 0 and no fault.
- **Cause.** The loader knows a library by its file's device and inode. A mapping keeps that number taken, but a rank's code is cut loose from its files, and a restore may be on another disk.
- **Fix.** Before each `dlopen`, an id that no longer names its library is spoilt in the loader's list (`crates/intercept/src/library_ids.rs`). A file of the same number and another name is compared with the loaded code.
  No interface gives the id's place, so it is sought as the rank starts, and a glibc without it is refused.
- **Test.** `tests/bugs/process/new-library-is-taken-for-removed-one.py`.
- **Cost.** A `stat` for each loaded library at each `dlopen`.
- **Rejected, untried.** Keeping a page of the file mapped, which would not outlast a restore.
