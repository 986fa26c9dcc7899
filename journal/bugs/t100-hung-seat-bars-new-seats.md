# T100: a coordinator whose disk hung kept all seats from being filled

- **Found by** independent testing of the core.
- **How it showed.** The disk of the seat with the lowest address hung. Two later losses, 30 s apart and beside spares, ended the majority.
- **Cause.** A joining etcd believes the first member that answers. The hung one gave a stale list of members, so each learner exited. Since it answered, it counted as alive, and was to leave only after its successor had come.
- **Fix.** A voter that has not applied a change of the members within 3 s counts as dead (`coordinators/src/seat/reconciler.rs`). Once it has resigned, it is removed first.
- **Test.** `tests/bugs/operations/hung-seat-bars-new-seats.py`.
- **Cost.** One more request to each voter while a change of seats is slow.
