# V20 and V21: a mapped input kept a child from running again

- **Found by** independent testing of the fix of [V1](v1-rank-misses-childs-write.md), which had caused both.
- **How it showed.** A rank with a mapped input read its child's lines and was killed. The job stopped: as not deterministic, or since the child would write its file twice.
- **Cause.** Each read of the pipe asked the launcher about the mapping. Timing decides how many reads there are, and any request counts as a use of files.
- **Fix.** The rank asks only if its machine shows that the mapped file has changed since the last look. That finding is recorded under the number of its read or collection since the last start. At first only the transcript had it, so a replay amid the child missed the request, as the [file oracle](../file-oracle.md) showed.
- **Test.** `mapped-input-bars-second-run.py`, `mapped-input-makes-replay-differ.py` and `changed-mapping-stops-replay.py` in `tests/bugs/process`.
- **Left.** A loss amid a child may still stop the job if the mapped file does change meanwhile, and the replay reads the child's pipe in other pieces, or the child writes files anew.
  So it may if the file has been [renamed, or removed beside a child](v185-renamed-mapping-misses-child.md) (`input-removed-beside-child-bars-second-run.py`).
