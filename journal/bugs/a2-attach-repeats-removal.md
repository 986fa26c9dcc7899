# A2: `attach` repeated a removal

- **Found by** independent testing of the operator's tools.
- **How it showed.** One delivery to a mailbox file was deleted unread, with code 0.
- **Cause.** A name in use was taken as proof that its removal or renaming had not happened. Likewise a `mkdir` that had failed passed for done once another program removed the folder.
- **Fix.** The doubt has the file's inode number and time of birth, and is recorded anew if the name changes meanwhile (`files/src/service/handover/names.rs`). A request that was bound to fail is repeated.
  While a doubt is being synced, [the ledger](../proof-or-refusal.md) says that its request has not begun.
  A truncation was repeated without any doubt, which empties a mailbox just as well. It now has one, and is repeated only if nobody has written the file since.
- **Tests.** `tests/bugs/operations/attach-repeats-removal.py`, and `a_request_that_has_failed_is_not_taken_for_done_when_another_program_changes_the_name`.
- **Cost.** Two small writes and a few `statx` for each doubt. On a named pool, truncating a file that has bytes, as by `fopen(…, "w")`, now takes three syncs that no other rank shares, as a removal does. Where a file system keeps no times of birth and the file has been modified, `attach` needs `--force`.
- In a copy of the job's directory only names are compared.
