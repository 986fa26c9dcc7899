# I72: a reader of a mapped file in `/dev/shm` misses its neighbour's stores

- **Found by** independent testing of the fix of I4.
- **How it shows.** One rank maps the file to write, and another opens it `O_RDONLY` and maps it. That one never sees a store, and is saved and moved. The code is 0.
- **Cause,** not confirmed by a change. Only a descriptor that is open for update becomes the kernel's. The reader gets a copy through the launcher.
- **Tried in vain.** Noting every opening in `/dev/shm` as shared. The reader was still saved.
- **Open.** `tests/bugs/process/reader-of-shm-file-stays-stale.py` shows it.
