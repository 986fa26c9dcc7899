# H910: a rank that awaits a signal bars a deferred replay

- **Found by** [the promise check](../promise-check.md), with `cruncher.py --checkpoint-in-memory` under seed 57563.
- **How it showed.** After the loss of two machines the job stood still until the check gave up. It said `paused`, with no cause that a user could mend. In the shorter test it says `running`. That breaks P9 and P10. No wrong byte was seen.
- **Seen in a debugger,** in both cases: rank 0, restored from memory, waits outside MPI for its own `SIGALRM`. That signal is held, and no record of it is due. The other ranks wait for rank 0, or for one that does.
- **Cause, by reading.** A restored rank holds new signals until all replays have ended. A rank that has gone back to its saved checkpoint needs messages from the gap in rank 0's log.
  To fill that, rank 0 must be parked, which takes a snapshot. It makes no call, and [no snapshot is taken amid its own code](../saving-anywhere.md) while it sleeps or a signal is held. So each waits for the other.
- **Tests.** `tests/bugs/power/alarm-bars-deferred-replay.py` showed it in 4 runs of 4, and in none of 2 without the option. `spin-bars-deferred-replay.py` spins on a flag, as `cruncher.c` does.
- **Fix.** While a signal is held only for other ranks' replays, and no record of one is left, a snapshot may be taken amid the program's code, and between the parts of a sleep that the reminder cuts up.
  The held signal is in the image, as it would be at an MPI call. The reminder is stopped first, since a restored process would take a pending one for the program's own signal.
- **Its twin.** [A ticking clock](../clock-ticks.md) stands still until all replays have ended, so a rank that sleeps until it advances hung likewise (`clock-bars-deferred-replay.py`).
  Such a rank may now take a snapshot at the start of each sleep.
- **Not chosen.** Letting the signal through would be wrong: a receiver that was lost too may have acted on a message that this rank has yet to write again.
  Ending the rank without parking it would cover every kind of wait. But a rank that has moved holds its signals too, and that one is a survivor, which must not go back.
- **Left.** [Other waits](h911-poll-bars-deferred-replay.md) still hang.
