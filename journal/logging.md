# How nondeterministic outcomes are logged

This is the first design. Its gate and inquest remain, but outcomes now travel with the messages when they are few
enough, and then nothing waits: see `causal-logging.md`.

## The problem

A replayed rank must make the choices that it first made (which sender a wildcard matched, whether a poll found
anything, what the clock said) for as long as any survivor depends on them. Promise 3 forbids rolling survivors back,
and that must hold when a rank, its peers and one of its holders are lost together.

## The options

The numbers in this table are from the papers named in it, partly from memory; they are not ours. Our own comparison
with causal logging came later, and is in `causal-logging.md`.

| | How a wildcard receive is made safe | Cost when nothing fails | Several losses at once |
| --- | --- | --- | --- |
| Optimistic (Strom and Yemini, O2P) | Recorded in the background; orphans are found by dependency vectors | Least | Survivors roll back |
| Pessimistic (MPICH-V2, Open MPI's vprotocol) | The next send waits until a logger has the record | A round trip before each such send: about 3x on small messages in MPICH-V2 | Any number, while the logger lives |
| Causal (Manetho, FBL, MPICH-Vcausal) | The record rides on every dependent message until it is known to be stored | No wait; piggybacks grow with the number of ranks heard from | Up to the depth of forwarding; recovery must ask everybody who might depend |
| None (HydEE, SPBC) | Assumed not to matter | None | Only for programs whose sends ignore arrival order. Reduced timers already break that |

Optimistic is out by promise 3, and "none" by promise 1. Causal logging looks right for a solver that reads the clock
around each exchange. But an allreduce makes every rank depend on every other within a few hops, so with 16,000 ranks
all reading clocks, each message would carry everybody's unstored records, and each recovery would be a question to the
whole pool. Both break the rule that cost follows a rank's neighbours.

## The choice: pessimistic, with the machine as the unit

The ranks of one machine die together, so only bytes that *leave the machine* wait, for one batch that carries all its
ranks' outcomes to the memory of both holders (`protocol/src/gate.rs`). Three things keep that cheap:

1. **Most receives are not choices.** A rank takes messages only from the stream that it waits on, so with named
   sources its state is a function of its inputs and nothing is recorded. `ocean`'s main profile sends no batch between
   its first clock read and its last.
2. **Everything is one kind of choice:** which stream to take from next. Matching, `Test`, `Waitany`, `Cancel` and
   non-blocking collectives are deterministic code above it, so the MPI layer knows nothing of faults.
3. **An empty poll is a counter**, not a record. The agent reads it with each batch.

`causal-logging.md` has what it costs a solver that does read the clock, and what causal logging would.

## What this made necessary

- *A consistent cut across a machine's ranks.* They talk without waiting, so B's "I matched A" must never be stored
  without the outcome that made A send. Records carry a round number that the agent advances before it collects
  (`shm/src/outcomes.rs`).
- *One decision about the last batch.* One holder may have it and the other not, and ranks that are restored from
  different holders would then disagree, and hang. Holders testify in the ledger (`pool/inquest.rs`). Allowing one batch
  in flight makes that a yes or a no; the price is up to two round trips rather than one.
- *Disk, for output and checkpoints.* Holders acknowledge from memory. A roll call finds out when everything below a
  logical time is on disk everywhere, and only then is output published or a checkpoint sealed (`roll_call.rs`).
  Syncing before each acknowledgement would have put the disk on the path of every exchange.

## Wrong guesses

- The first sketch put acknowledgements of `MPI_Ssend` in the data stream. Where they fall among a rank's own sends
  depends on timing, so a replay could differ with no choice recorded. They have their own lane.
- It also wrote a "nothing so far" record before each send that followed an empty poll. That misses a rank that polls
  and then *prints*, since the library never sees that write. Hence the counter in shared memory.
