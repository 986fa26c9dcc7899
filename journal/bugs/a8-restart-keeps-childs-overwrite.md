# A8: `restart` kept what a child had overwritten

- **Found by** independent testing of the operator's tools.
- **How it showed.** A count was 102 for 101, with code 0.
- **Cause.** A file that a rank lends to a child was logged as if the child could only append.
- **Fix.** The rank says from where on the child may write, and the log saves the file from there.
- **Test.** `tests/bugs/operations/restart-keeps-childs-overwrite.py`.
- **Cost.** With an archive, a copy of what lies beyond the position, once for each set.
