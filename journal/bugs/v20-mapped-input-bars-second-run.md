# V20 and V21: a mapped input kept a child from running again

- **Found by** independent testing of the fix of [V1](v1-rank-misses-childs-write.md), which had caused both.
- **How it showed.** A rank with a mapped input read its child's lines and was killed. The job stopped: as not deterministic, or since the child would write its file twice.
- **Cause.** Each read of the pipe asked the launcher about the mapping. Timing decides how many reads there are, and any request counts as a use of files.
- **Fix.** The rank asks only if its machine shows that the mapped file has changed since the last look. The transcript has that finding.
- **Test.** `tests/bugs/process/mapped-input-bars-second-run.py`.
- **Left.** A loss amid a child may still stop the job if the mapped file does change meanwhile.
