# V65: a child that ran again took back a later change of mode

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** A child set a file's mode, another process set another, and the rank was killed. The file ended with the child's, and the code was 0.
- **Cause.** The guard did not judge `chmod`.
- **Fix.** It stops the job if that would give another mode to a file that has changed since the child's first start.
- **Test.** `tests/bugs/process/second-run-sets-mode-again.py`.
- **Cost.** Such a loss now ends the job.
- **Second fix.** A restored rank's filter also picks `fchmod` and the calls that set times, and the guard judges those and a folder's mode by the same rule. A first run pays nothing. A second may still set the times of a folder to which it has just added a name.
- **Third fix.** The exception of [V142](v140-fixes-for-locks-and-second-runs.md) let a second run take back the mode of a folder that had gained a name since. A folder's `chmod` now goes among the [first looks](v6-child-sees-newer-files.md#a-childs-own-changes), and the exception holds only if those show that no earlier run has got so far. The test is `second-run-sets-folders-mode-again.py`. No first run's `fchmod` is heard of, so V142's stop is back for that call.
