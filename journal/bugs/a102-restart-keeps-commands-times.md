# A102: `restart` kept a time that a command had set by name

- **Found by** independent testing of the operator's tools.
- **How it showed.** After `touch -c`, an earlier test of which file is newer decided otherwise, with code 0.
- **Cause.** No filter picked `utimensat`.
- **Fix.** With an archive, both filters pick every call that sets times, a mode, an owner or an extended attribute, by name or by descriptor (`files/src/service/system_calls/overwrites.rs`).
  The times of a writable file are logged as the open of a plain `touch` is. All else has a record of its own, once for each file and log (`undo/statuses.rs`).
- **Tests.** `restart-keeps-commands-times.py`, `restart-keeps-commands-attributes.sh` and `restart-keeps-commands-status.py` in `tests/bugs/operations`.
- **Cost.** Each such call waits for the launcher. An old writable file whose times are set is saved whole. What the job has made itself takes no record.
- **Not chosen.** To refuse the restart: `tar` and `cp -a` set those on old folders.
