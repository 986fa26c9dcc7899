# R2: the count of empty polls was outside the machine's consistent cut

**How it showed.** One lost machine in about four ended a sound job as "not deterministic", where one rank polled because of what its neighbour's clock had said.

**Cause.** Records carry the round in which they were made, and the agent collects only those of earlier rounds. A rank's count of choices had no round. So it could be stored
without a neighbour's record that had led to it, and the replay was bound to a course that the neighbour no longer took.

**Fix.** The count has a round too, and remembers its value from before that (`ChoiceCount` in `shm/src/outcomes.rs`).

**Tests.** `mpi/vouch-ahead.py` and `replay/poll-count-cut.py` in `tests/bugs`.

**Cost.** One load for each choice.

**Rejected.** Reading all counts before the round begins. A record that is made in between is then collected without the empty polls of a neighbour that led to it.

**Attacked** by reading the order of the loads and stores, and by rerunning its scripts. Nothing came of it.
