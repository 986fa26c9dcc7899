# E170: after `wordexp` had run a command, a rank's log got no more lines

- **Found by** independent testing of the clients.
- **How it showed.** With stdout reopened as a file, all that the rank printed after `wordexp("$(…)")` was lost, with code 0 and no fault.
- **Cause.** libc calls its own `posix_spawn`, past the interposed one. The child shares the rank's memory, so its `dup2` changed the rank's table of files.
- **Fix.** The first `wordexp` that may run a command redirects libc's `posix_spawn`, and `posix_spawnp` does its work from then on (`intercept/src/word_expansion.rs`). The commands are ordinary children.
- **Test.** `tests/bugs/process/wordexp-cuts-log-off.py`, and `wordexp-runs-command-again.py`, which kills the rank on three glibcs. It holds on 2.28 too, but how that glibc starts the command was not traced. A `wordexp` that forks is treated like `daemon`.
- **Cost.** None in a process that expands no command.
