# W5: a loss just before the job's end cut background work off unnoticed

- **Found by** independent testing of [episodes](../episodes.md).
- **How it showed.** A machine was lost with an exited rank's daemon, up to 0.3 s before the last rank's end. The code was 0.
- **Cause.** The job ended before the pool had noticed the loss.
- **Fix.** That of [E2](e2-abort-drops-output.md): after the last exit, the launcher awaits an answer from every rank's machine. A later loss is one after `mpiexec` would have returned.
- **Test.** `tests/bugs/process/last-loss-cuts-work-off.py`.
