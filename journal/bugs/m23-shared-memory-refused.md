# M23: a file in /dev/shm could no longer be mapped for writing

**How it showed.** The fix of [M14](m14-lost-in-a-restore.md) made those files the job's, and so `mmap` failed with `ENODEV` in programs that had worked, such as
`numpy.memmap` there. On other computers than the launcher's, `open` missed what `shm_open`, a child or the machine's owner had put there.

**Fix** (`intercept/src/files/shared_memory.rs`). A file that is mapped shared and writable moves to its rank's machine, with the notice about shared memory, and
the launcher's is removed, so that nobody reads old bytes. One that has no name becomes a nameless file, which checkpoints hold. A name that the launcher
lacks is sought on the machine. joblib's folders, which its workers read, stay on the machine.

**Test.** `tests/bugs/process/shm-file-cannot-be-mapped.py`.

**Cost.** The file is read once through the launcher, and each failed look-up in `/dev/shm` is a determinant. As before M14, no checkpoint is taken while a named one is mapped.
A child on another computer still does not find a file that its rank has only written, as in `/tmp`.
