# I120: on glibc 2.43, a restored thread's cached id was sought in the wrong word

- **Found by** running the bugs' scripts [on other glibcs](../other-glibcs.md).
- **How it showed.** A robust mutex stayed locked after its restored owner had ended. By the code, `pthread_getattr_np` and new threads could also overwrite the word that a join waits on.
- **Cause.** We took the word that the kernel clears at a thread's end for the cached id. In 2.43 they are two.
- **Fix.** The place is the one that glibc tells debuggers. Each snapshot checks it, and is refused by name otherwise.
- **Test.** `tests/bugs/process/robust-mutex-stays-locked.py`, which shows it only on a system with glibc 2.43. CI has none.
- **Cost.** The library refers, weakly, to one of glibc's private symbols.
