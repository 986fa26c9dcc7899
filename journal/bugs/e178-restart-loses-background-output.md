# E178: `restart` lost what background work had printed

- **Found by** independent testing of the operator's tools.
- **How it showed.** `system("tool &")` printed and ended before a set. No launcher printed that after a restart, and the code was 0.
- **Cause.** A set named only work that still ran, and the restart deleted all other output. A failed job's launcher deleted it too.
- **Fix.** A set names every command that has output waiting, and a failed job with an archive keeps that.
- **Test.** `tests/bugs/operations/restart-loses-background-output.py`.
- **Cost.** A failed job prints it, and its restart does again, like all that follows the set.
