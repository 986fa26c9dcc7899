# X66: helpers of a Python that had not joined drew the same "random" bytes

**How it showed.** A Python wrapper ran the same helper three times with `os.system`, and each printed the same `secrets.token_hex(16)`.

**Cause.** A process that has not attached passes its ticket on, so the fix of [X14](x14-same-random-bytes.md) took each helper for a possible rank.

**Fix.** A rank's private folder counts the starts of each command line, and the count goes into the seed. A replay counts alike.

**Test.** `tests/bugs/process/early-random-bytes.py`.

**Cost.** One small file for each such command line.

**Attacked** by reading only. Each process of a rank has a new private folder, so a replay from the start counts from 1 again.
