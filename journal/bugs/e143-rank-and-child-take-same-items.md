# E143: a rank and its child took the same items from one file

- **Found by** independent testing of the fix of [E41](e41-childs-read-leaves-position.md).
- **How it showed.** Both read at once, and some items were counted twice. The code was 0.
- **Cause.** The rank looked at the position, and set it only after its read.
- **Fix.** One relative `lseek` does both beforehand.
- **Test.** `tests/bugs/process/rank-and-child-take-same-items.py`.
- **Cost.** None.
