# I148: the first `longjmp` cleared `dlerror`

- **Found by** independent testing of the fix of I122. No release had this.
- **How it showed.** An error path found no message.
- **Cause.** libc's function was sought at the first jump.
- **Fix.** It is sought as the library is loaded.
- **Test.** `tests/bugs/process/longjmp-clears-dlerror.py`.
