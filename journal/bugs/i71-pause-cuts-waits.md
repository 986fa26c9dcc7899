# I71: a pause ended `sigtimedwait`, `sigwaitinfo` and `epoll_wait`

- **Found by** independent testing of the fix of I1.
- **How it showed.** After `suspend` and `resume` they failed with `EINTR`, and the code was 0.
- **Cause.** A pause is `SIGSTOP`, after which Linux fails these calls.
- **Fix.** They are made again with the time that is left, unless one of the program's handlers has run meanwhile.
- **Test.** `tests/bugs/process/pause-cuts-waits.py`.
- **Left,** from reading the code. A handler on any thread counts. Timed socket calls, `semop`, `epoll_pwait2` and calls without libc still fail.
