# D9: `restart` kept a mode that a command had set by `fchmodat2`

- **Found by** a review of how Holdfast uses the kernel.
- **How it showed.** The restarted job found mode 755 for 644, and ended with code 0. glibc makes that call since 2.39.
- **Cause.** The ranks' filter refused calls that were newer than its tables, but the commands' filter let them pass unseen. So it did with a 32-bit program's `io_uring`, and with all calls of x32.
- **Fix.** Both filters share their refusals. That of commands also knows `fchmodat2`, and the newer calls that change no file.
  A `chmod` or `truncate` of `/proc/self/fd/N`, on which glibc falls back, was passed over too, and now counts for that descriptor's file.
- **Test.** `tests/bugs/process/restart-keeps-commands-fchmodat2.py`.
- **Sockets.** No filter picked `bind`. So `restart` left a socket's name, or even put back one that had been removed, and the same `bind` then failed. With an archive both filters now pick it, and a path is logged as a new name.
  A rank's replay marks the call, since its first run has had that logged. The tests are `restart-keeps-commands-socket.py` and its two ways for children and ranks.
- **Cost.** With an archive each `bind` waits for the supervisor. A command gets `ENOSYS` from `setxattrat`, `file_setattr` and whatever Linux adds next, as on an older kernel.
