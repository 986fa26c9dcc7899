# Bulk messages between machines

**Decision.** The path is as it was: each piece is sealed, sent and then logged. The aim of 1.2 times stock MPICH's time for a MiB is missed: it takes 3.5 times.

## Where the time goes

Shares of all samples of a protected run of `latency:1048576` on 2 x 1, the pool's start included, on a busy host:

| Sealing | Opening | Checksum | Copies into and out of records | Copy to the log | Spilling |
| --- | --- | --- | --- | --- | --- |
| 3.1% | 2.8% | 2.0% | 1.7% | 1.1%, without its page faults | over 10% |

So the two copies that sealing from the program's buffer and opening into it would save are a sixth of the ranks' own passes. Unprotected, with no checksum and a log that is reused at once, a MiB still takes
twice MPICH's time. The sender's core must run the cipher as well as all that MPICH's does, and that is the roofline while processors set the pace.

| Option | Outcome |
| --- | --- |
| Seal and open out of place | `ring` works only in place, and the agents' library calls `malloc`. Not built. |
| The agents' checksum, with AVX-512 | A rank may be restored on a processor without it. Not built. |
| Send a whole MiB, then log it | Built in "Try sending a whole MiB before logging any of it", and reverted. See below. |
| Wait for a full socket | The agents' cipher had 3% as many samples as the ranks', so few pieces are refused. Not built. |

| 1 MiB one way, µs | Piece by piece | Sent ahead of the log | MPICH 4 |
| --- | --- | --- | --- |
| Protected | 1,291, 1,219, 1,108 | 1,579, 1,690, 1,312 | 292, 416, 352 |
| Protected, a minute later | 1,841, 2,184, 1,645 | 1,724, 1,758, 1,651 | |
| Unprotected | 761, 695, 643 | 614, 566, 899 | 340, 384, 319 |

The guess was a gain of a quarter. Probably the log takes so much longer than the reply that it cannot hide behind it. It is worth another try once the log is cheap.
