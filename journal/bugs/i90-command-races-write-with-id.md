# I90: an asynchronous `WRITE` with an `ID` can stop a replay

- **Found by** independent testing of the fix for [I50](i50-command-races-asynchronous-write.md).
- **How it shows.** A rank runs a command before its `WAIT`. After a kill, the job ended as "not deterministic" in two runs of three.
- **Cause.** `begin_write` leaves a statement with an `ID` to gfortran's thread, so scheduling decides how much is flushed before the command.
- **Still open.** Leave out `id=`.
- **Test.** `tests/bugs/process/command-races-write-with-id.py`, which is expected to fail.
