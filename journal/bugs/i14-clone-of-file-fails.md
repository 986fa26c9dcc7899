# I14: Python 3.14's `Path.copy` failed on the job's files

- **Found by** independent testing of other systems.
- **How it showed.** `OSError: [Errno 22]`, with no fault.
- **Cause.** `ioctl(FICLONE)` reached the kernel with two placeholders.
- **Fix.** It gives `EOPNOTSUPP`, as on a file system that cannot clone. So does `FICLONERANGE` into a job's file.
- **Test.** `tests/bugs/process/clone-of-file-fails.py`.
