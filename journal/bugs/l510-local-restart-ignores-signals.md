# L510: a restarted job on a local pool was not cancelled by Ctrl-C or SIGTERM

**How it showed.** The job ran on for 5 s, and then its launcher exited as if it had been killed. Its commands went on changing files, so the next `restart` asked for `--force`.
A batch job that meets its time limit a second time gets just that.

**Cause.** Only the launcher of a `run` took those signals for a cancellation, although no other launcher can take over a restarted job on a local pool either.

**Fix.** `restart` does so too (`cancelling_signals` in `cli/src/launch.rs`). Two jobs were each restarted 30 times and signalled within 1.5 s. Each launcher ended within 0.3 s, and the files were right.

**Test.** `tests/bugs/process/local-restart-ignores-sigterm.py`.

**Cost.** None.

**Attacked** by sending SIGINT to a job and SIGTERM to its restart, five times with four programs. Each launcher ended within 0.2 s, with 130 or 143, and the next restart was right. So it was after a SIGHUP.
