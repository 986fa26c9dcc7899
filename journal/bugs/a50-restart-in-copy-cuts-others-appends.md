# A50: in a copy of the job's directory, `restart` cut off what others had appended

- **Found by** independent testing of the operator's tools.
- **How it showed.** After a move by `cp -a`, another program's line was gone from a common table, with code 0 and no copy. Edits that were made while the job ran went likewise.
- **Cause.** The ends, checksums and stamps of files go by inode and time of birth. A file that was not recognised counted as the job's, since "the original has them". A move leaves no original.
- **Fix.** Each log notes which file each record was about (`files/src/service/undo/originals.rs`). In a copy, the file that would have a record's name is held to that one's proofs.
  Those notes are not synced. A file that lacks one after a power cut gets a copy, which the restart names.
- **Tests.** In `tests/bugs/operations`: `restart-in-copy-cuts-others-appends.py` and `restart-in-copy-knows-its-files.py`.
- **Cost.** A `statx` and a small write for each file that a log sees made or changed. A directory that was copied without its times gets a copy of each file that goes back.
- **Not chosen.** To refuse every cut in a copy would have each ordinary job need `--force` there.
