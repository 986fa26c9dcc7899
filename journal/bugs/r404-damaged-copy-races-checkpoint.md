# R404: `damaged-copy-blocks-the-good-one.py` raced with checkpoints

- **Found by** running the scripts on crowded cores, where it failed in one of two runs with "found no image".
- **Cause.** The test was wrong. It took the first saved checkpoint, and looked for an image of over 4 MiB. A rank that is slow to start can be saved before it has filled its state.
  Its image then has under 1 MB. That this run met it is inferred: it had waited 22 s for the checkpoint, and left no logs. The test also gave up if the next checkpoint came before its fault.
- **Fix.** It waits for a checkpoint that has the state. If the next comes before the fault, it begins again on a new pool, twice at most. The fault, the limits and the verdict are the same.
- **Test.** `tests/bugs/recovery/damaged-copy-blocks-the-good-one.py`.
