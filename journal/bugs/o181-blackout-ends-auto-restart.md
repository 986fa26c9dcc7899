# O181: A blackout amid an automatic restart ended the job

- **Found by** independent testing of the operator's tools.
- **How it showed.** The pool lost power between the end of the failed job and the submission of the next. The launcher exited with 1, `no agent of the pool answers`, and nothing went on when the pool was back seconds later.
- **Cause.** `Restart::prepare` (`cli/src/commands/restart.rs`) tries `contact.look()` once, also in an automatic restart.
- **Test.** `tests/bugs/operations/blackout-ends-auto-restart.py`.
- **Open.**
