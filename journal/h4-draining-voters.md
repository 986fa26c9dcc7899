# H4: draining coordinators got no proposals

**How it showed.** The only coordinator that stayed had no link to etcd's leader, and the others drained. The job stopped in the middle of a move and said `running`.

**Cause.** Draining machines leave `seats` while they still vote, and proposals and accusations went only to `seats`.

**Fix.** A proposal that has to be repeated goes to those outgoing voters too, and so do accusations.

**Tests.** `tests/bugs/run.py H4`, and `crates/sim/tests/simulator/seats.rs`.

**Cost.** A few more frames during a drain.

**What is left.** A draining leader hands over only to a seat that stays and that it reaches. While that link is dead, `drain` does not return.
