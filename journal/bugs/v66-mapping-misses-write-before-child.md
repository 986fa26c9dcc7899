# V66: a mapping missed a write of which a new child told

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** Another program wrote a mapped file and made a flag. The rank then started a child that waited for the flag, and still found the old bytes.
- **Cause.** The rank looked only for changes since the child's start, and the start refreshed no mapping.
- **Fix.** It does, as any other call that waits for the launcher.
- **Test.** `tests/bugs/process/mapping-misses-write-before-child.py`.
- **Cost.** A wait for each shared mapping at each start of a child.
