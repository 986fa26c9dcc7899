# V67: a loss beside a living child that takes locks can stop the job

- **Found by** the file oracle (seed 134), and an independent check of a change that had left the case out of it.
- **How it shows.** After a kill the job stops as not deterministic, in 3 of 3 runs.
- **Cause.** A child's `flock` is the kernel's, so it ends with the child. Its second run asks again for each lock of its past, and in this seed another rank's child has one by then.
- **Open.** No fix was tried. The answers would have to be determinants, and the launcher would have to hold the child's locks through the replay. The oracle kills such ranks only with `--kill-all`.
- **Test.** `tests/bugs/process/childs-lock-differs-on-replay.sh`, expected to fail.
