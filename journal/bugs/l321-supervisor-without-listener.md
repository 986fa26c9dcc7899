# L321: a command that began as its launcher was killed could change no file

**How it showed.** With `--archive`, about one kill in 40 amid short commands gave `cannot create log: Function not implemented`. Once `attach` took the results of such commands ([L200](l200-command-blocks-attach.md)), lines were missing, with code 0.

**Cause.** The command sends its seccomp listener to the launcher and to the supervisor, over one socket pair. If the launcher ends with its copy unread, the supervisor first reads `ECONNRESET`. It gave up, and nobody answered the command's calls.

**Fix.** It reads again (`files/src/service/supervisor.rs`).

**Test.** The unit test there.

**Cost.** None.

**Attacked** by reading. The unit test fails without the fix.
