# M631: a child that was forked late in its rank's exit took itself for the rank

**How it showed.** Python's daemon threads ran children as the program ended. In one run of five, with no fault, a machine was passed over because "the program has overwritten the memory that it shares with Holdfast", and some jobs ended with code 1.

**Cause.** A handler of `pthread_atfork` detaches a child. `exit` drops a library's handlers with its destructors, so a later child stayed attached, and wrote to the rank's determinant log at its own position.

**Fix.** That handler is registered for no library (`rank/src/runtime.rs`).

**Test.** `tests/bugs/process/fork-at-exit-corrupts-memory.py`.

**Cost.** None.
