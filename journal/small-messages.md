# Small messages inside a machine

**The problem.** 8 B took 1.4 to 1.9 times Open MPI's time. A message moved two cache lines between cores: the tape's end, and its bytes. The floor is one, about 0.26 us.

| A model without MPI, two runs | Microseconds a leg |
| --- | --- |
| The reader asks for both lines as it spins | 0.367, 0.350 |
| The writer also asks for its next lines early | 0.377, 0.354 |
| **The end's line has a copy of the last 48 bytes** (`shm/src/writer_side.rs`) | 0.294, 0.284 |

The tape is written first, and a reader falls back on it, so a kill amid the copy loses nothing. With that came three things that were not timed apart: what seldom changes
left the end's line; a reader does not look at the end while it knows of unread bytes; and both sides ask for their next lines early.

Two ranks on an overloaded EPYC virtual machine, in turn. Each figure is the median of 1,001 batches, in microseconds:

| | Before | After | Open MPI 5 |
| --- | --- | --- | --- |
| 8 B | 0.74, 0.70, 0.76 | 0.62, 0.73, 0.59 | 0.20, 0.25, 0.51 |
| 256 B | 1.48, 1.52, 1.40 | 0.95, 0.95, 1.06 | 0.22, 0.61, 0.62 |
| 64 sends of 8 B, and a reply | 26, 26, 24 | 20, 23, 29 | 7, 10, 11 |

**Both targets are missed, and the rate gained nothing that shows.** The guess that the contended line sets the rate was wrong. The sender spends a third of its time waiting for the
receiver, whose time is spread over requests, matching and its several entries into the runtime for each message. One entry that waits, takes the envelope and reads the payload is the next thing to try.
