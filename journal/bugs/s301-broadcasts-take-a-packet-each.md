# S301: short collectives in a row took a packet each

- **Found by** independent timing of short collectives against format 8. It came with passing results to far ranks at once, and was in no release.
- **How it showed.** On shared cores, a loop of `MPI_Bcast` was over ten times slower, and many overlapping `MPI_Iallreduce` up to three times.
- **Cause.** Each call had the agent send at once, and yielded the core. That suits a call that all ranks wait for. But a root does not wait, and overlapping calls have more to send, so their messages had shared packets.
- **Fix.** Broadcasts and calls that may overlap do not flush.
- **Cost.** A broadcast that all wait for loses the gain: see the last row.
- **Test.** `tests/bugs/limits/broadcasts-take-a-packet-each.py` counts the packets of broadcasts: 17,824 before, and 302 in format 8. Overlapping calls have no test, since their margin is small.

| µs a call | Format 8 | Before | After |
| --- | --- | --- | --- |
| `MPI_Bcast` from one root | 22 | 303 | 23 |
| From each rank in turn | 155 | 409 | 158 |
| `MPI_Iallreduce`, 50 at a time | 262 | 381 | 284 |
| `MPI_Allreduce` | 947 | 928 | 1,077 |
| `MPI_Reduce`, then `MPI_Bcast` | 1,959 | 1,391 | 1,855 |

Medians of three, with 8 bytes and 128 ranks in a local pool of four machines, on four cores of a loaded host. The fix leaves `MPI_Allreduce` alone, so that row shows the noise.
