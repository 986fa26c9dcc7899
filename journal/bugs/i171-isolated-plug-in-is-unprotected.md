# I171: a lookup that began at libc passed the interposed functions by

- **Found by** independent testing of the clients.
- **How it showed.** In a plug-in of `RTLD_DEEPBIND`, or through `dlsym` on libc's handle, `popen` cut the rank's log off, a replay ran the commands of `system` again, and clocks did not replay.
- **Cause.** Preloading wins only in the global scope.
- **Fix.** As a process starts, glibc's dynamic symbols get the addresses of the functions that we interpose (`intercept/src/symbol_lookups.rs`). That relies on ELF's symbol table, and on no code's shape.
- **Rejected, untried.** Dropping the flag would change which of its own functions a plug-in calls. Jumps in libc's functions would leave no way to call them.
- **Test.** `tests/bugs/process/isolated-plug-in-is-unprotected.py`, on three glibcs.
- **Cost.** One pass over the symbols at each start, and the pages of libc's symbol table become private. Neither was measured.
- **Left.** [I190](i190-second-libc-is-unprotected.md).
