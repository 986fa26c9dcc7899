# A183: an agent deleted the user's `scratch/` in its `--data-dir`

- **Found by** independent testing of the operator's tools.
- **How it showed.** `scratch/`, `history` and `records/2026` were gone, and the agent ran on.
- **Cause.** It cleared those names before anything showed that the folder was an agent's.
- **Fix.** A folder that has something under an agent's names is refused, unless it has the mark, a disk's number, or a history or records with a sound checksum.
  The mark alone would not do: a copy by `cp *` lacks it, and an agent goes on writing in a folder that was emptied under it. One that notices this now marks the folder again.
- **Test.** `tests/bugs/operations/agent-deletes-users-scratch.py`.
- **Cost.** If a folder is emptied under an agent that then writes only `scratch/`, `staged/` or `seats/` and ends without noticing, it must be emptied again.
