# A44: with an archive, appends can take a sync each

- **Found by** independent testing of the fixes.
- **How it showed.** On a local pool, 12,000 appends to two files in turn took 9.5 to 17 s, against 2.4 to 3.9 s before.
- **Cause.** The [proof of a rank's appends](../proven-appends.md#ranks-appends-are-known-by-their-contents) is synced first. Only writes that reach the launcher together share that sync.
- **Open.** It is the cost of that proof, and changes no result. A program that buffers its writes pays little.
- **Test.** `tests/bugs/operations/archive-syncs-every-append.py` is expected to fail. 200 appends took 209 syncs, and none without an archive.
