# H4: draining coordinators got no proposals

**How it showed.** The only coordinator that stayed had no link to etcd's leader, and the others drained. The job stopped in the middle of a move and said `running`.

**Cause.** Draining machines leave `seats` while they still vote, and proposals and accusations went only to `seats`.

**Fix.** A proposal that has to be repeated goes to those outgoing voters too, and so do accusations.

**Tests.** `tests/bugs/run.py H4`, and `crates/sim/tests/simulator/seats.rs`.

**Cost.** A few more frames during a drain.

**What was left** is [H40](h40-drain-beside-a-dead-link.md).
