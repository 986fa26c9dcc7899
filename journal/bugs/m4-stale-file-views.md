# M4: wrong offsets and stale bytes in a file that two ranks have open

**How it showed.** With exit code 0: `ftell` after an append ignored other ranks' records; a rank never saw what another's `system()` had
rewritten; and ranks that took turns by `mkdir` counted to 100 for 200.

**Cause.** The rule for a rank's caches was that only a message can tell it of another rank's doings. The file system can too.

**Fix** (`crates/files/src/client`).

- Caches also age with the answer to any request on a name, and when any open file is found changed.
- A rank that asks the same of an open file four times gets a new answer, so one that polls a size or a flag sees it change.
- The launcher counts a command or script as a change of every open file, and so too a new time of modification that no rank caused.
- After an append the position is unknown. The launcher notes where each handle's last append ended, and is asked when the position is needed.

**Tests.** `append-gives-wrong-offset.py`, `stale-read-after-command.py` and `stale-read-under-lock-folder.py` in `tests/bugs/process`; and, in
`crates/files/tests/ranks_and_launcher.rs`, polling, appends that race, and a change from outside.

**Rejected.** Taking the position from the file's size when it is asked for: others may have appended since. Waiting at every append: a log line would cost 12 ms.

**Cost.** One more round trip for the first read of each open file after a call on a name, and for `ftell` after an append. Views and the launcher's records have new fields.

**Attacked** by reading: the new rule uses only the rank's calls, its count of messages and the launcher's replies, and a later launcher gives the stored replies, so a replay asks the same.
