# A28: `--archive` overwrote a file called `job`

- **Found by** independent testing of the operator's tools.
- **How it showed.** A program of that name was replaced by the mark, and a `generation-0` that the job had made was deleted.
- **Cause.** A mark that was no text passed for a missing one, and pruning went by a folder's name.
- **Fix.** Those of [A10](a10-two-jobs-claim-one-archive.md) and [A7](a7-archive-deletes-users-folders.md).
- **Test.** Theirs.
- **Cost.** None.
