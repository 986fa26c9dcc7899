# V8: on a mount that caches, a rank missed its child's file

- **Found by** a review of the design.
- **How it showed.** A child made a file through its machine's mount. The launcher's mount had cached the name as missing, and an old size.
- **Cause.** The launcher believed its kernel's cache.
- **Fix.** Once a job has had a child, the launcher asks by `STATX_FORCE_SYNC` for each part of a request's path, and for each open file at a view. The supervisor does the same before a child's look at a name that the job may write.
- **Test.** `tests/bugs/process/launcher-caches-a-childs-file.py`, on FUSE. No NFS was at hand, and the child's side has no test.
- **Cost.** In such a job, a trip to the file server for each part of each path.
- **Not taken.** Refreshing the folder alone is enough for NFS, by its manual. FUSE forgets a missing name only before it makes one, so the launcher also tries a link to `/` there, which always fails.
