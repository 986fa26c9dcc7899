# I121: on glibc 2.28, `sem_open` failed

- **Found by** running the bugs' scripts [on other glibcs](../other-glibcs.md).
- **How it showed.** No rank could make a named semaphore.
- **Cause.** That glibc asks `statfs` whether `/dev/shm` is a `tmpfs`, and we gave no type. It also makes the file under a name without `sem.`, which was the launcher's, and could not be linked.
- **Fix.** `/dev/shm` has its type, and that temporary name begins with `sem.`.
- **Test.** `tests/bugs/process/semaphore-fails-on-glibc-2.28.py`.
- **Cost.** None.
