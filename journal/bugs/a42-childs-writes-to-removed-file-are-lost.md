# A42: a child's writes to a removed file were lost

- **Found by** independent testing of the fixes.
- **How it showed.** A rank read 0 for 42, with code 0 and no fault.
- **Cause.** The first fix of [A12](a12-attach-fails-after-childs-removal.md) gave the ranks a copy while the child still wrote the original.
- **Fix.** A copy is made only if a lease proves that there is no other writer.
- **Test.** `tests/bugs/operations/childs-writes-to-removed-file-are-lost.py`.
- **Cost.** A12 stays where there is no such proof.
