# A2: `attach` repeated a removal

- **Found by** independent testing of the operator's tools.
- **How it showed.** One delivery to a mailbox file was deleted unread, with code 0.
- **Cause.** A name in use was taken as proof that its removal or renaming had not happened. Likewise a `mkdir` that had failed passed for done once another program removed the folder.
- **Fix.** The doubt has the file's inode number and time of birth, and is recorded anew if the name changes meanwhile (`files/src/service/handover/names.rs`). A request that was bound to fail is repeated.
  While a doubt is being synced, an unsynced mark says that its request has not begun. That counts during the same boot and mount (`handover/unbegun.rs`).
- **Tests.** `tests/bugs/operations/attach-repeats-removal.py`, and `a_request_that_has_failed_is_not_taken_for_done_when_another_program_changes_the_name`.
- **Cost.** Two small writes and a few `statx` for each doubt. Where a file system keeps no times of birth and the file has been modified, `attach` needs `--force`.
- **Left.** A name that the lost launcher had made, and that another program has removed since, is made again. In a copy of the job's directory only names are compared.
