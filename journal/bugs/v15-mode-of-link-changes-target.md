# V15: `fchmodat` followed a link against its flag

- **Found by** independent testing of the clients.
- **How it showed.** With `AT_SYMLINK_NOFOLLOW`, the link's target went from 0400 to 0777.
- **Cause.** libc's function was taken for the system call, which has no flags. Those of `faccessat` were dropped too.
- **Fix.** Both heed the flag.
- **Test.** `tests/bugs/process/mode-of-link-changes-target.py`.
- **Cost.** One more wait with that flag.
