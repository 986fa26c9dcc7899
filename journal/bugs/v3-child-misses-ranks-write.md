# V3: a living child missed its own rank's writes

- **Found by** independent testing of a scientist's everyday use.
- **How it showed.** A rank started a child, opened a file, wrote, and told the child by a pipe. The child missed 30 of 30 lines.
- **Cause.** Writes waited only on the files that were open as a child started.
- **Fix.** The rule of [V1](v1-rank-misses-childs-write.md): while a child may live, every change of any file waits.
- **Test.** `tests/bugs/process/child-misses-own-ranks-write.py`.
- **Cost.** A determinant and a wait for each write meanwhile, and no direct writes.
