# V67: a loss beside a living child that takes locks can stop the job

- **Found by** the file oracle (seed 134), and an independent check of a change that had left the case out of it.
- **How it shows.** After a kill the job stops as not deterministic, in 3 of 3 runs.
- **Cause,** presumed. A child's `flock` is the kernel's, so it ends with the child, and a second run may get other answers.
- **Open.** No fix was tried. The oracle kills such ranks only with `--kill-all`.
- **Test.** `tests/bugs/process/childs-lock-differs-on-replay.sh`, expected to fail.
