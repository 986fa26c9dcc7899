# I90: an asynchronous `WRITE` with an `ID` could stop a replay

- **Found by** independent testing of the fix for [I50](i50-command-races-asynchronous-write.md).
- **How it showed.** A rank ran a command before its `WAIT`. After a kill, the job ended as "not deterministic" in two runs of three.
- **Cause.** `begin_write` left a statement with an `ID` to gfortran's thread, so scheduling decided how much was flushed before the command.
- **Fix.** That too is done before it returns. Its `ID` is 0, which `WAIT` and `INQUIRE` take for a transfer that is over.
- **Test.** `tests/bugs/process/command-races-write-with-id.py`.
- **Cost.** As for I50.
